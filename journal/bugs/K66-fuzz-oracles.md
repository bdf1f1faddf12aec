# K66: two fuzz tests were loosened after they failed

**Found by** a model reading the journal.

**Cause.** Both had reached a deliberate stop of a replica, and were changed to skip the input or to accept the stop.

**Fix.** `FuzzApplyCommand` skips nothing (96416da). An unknown operation must stop the replica before it changes any state, and in an entry of version 1 it must pass every invariant.
`FuzzReceive` still accepts the stop at a peer's invalid message, which is the intended behavior: going on would lose the message's value. It had accepted any panic while a message
was applied, even before that change, and now fails on a runtime error there.

**Cost.** None.

**Left as it is.** CI runs the seed corpora only, because a search could fail any commit by chance. `make fuzz` searches.
