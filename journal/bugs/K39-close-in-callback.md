# K39: the Go client's `Close` waited for itself in a callback

**Found by.** A model reading the journal.

**How it showed.** `Close` in `Done` or `OnAttempt` never returned.

**Cause.** It waits for the goroutines that run callbacks.

**Fix.** `Close` looks for the client's callback frames on its own stack, and then does not wait. Counting running callbacks cannot tell that case
from another goroutine's `Close`, which must wait for them.

**Cost.** None outside `Close`.

**Tests.** `TestCloseReturnsInACallback`.
