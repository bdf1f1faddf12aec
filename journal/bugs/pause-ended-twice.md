# pause-ended-twice (open): of two concurrent resumptions, the later one can end a pause

**Found by** a model fixing the history of actions, in a test of the state machine. Promise DR-4.

**How it showed.** A restarted region heard of a pause but not of its resumption, and resumed the drop itself. An auction that was due stayed open.

**Cause.** The action that ends the current pause makes it final at once, and an extension cannot be undone.

**Not attempted**, for lack of time. It is the counterpart of [outage-ended-twice](outage-ended-twice.md).

**Test.** `TestPauseEndsAtResumptionInLastResponse`, an expected failure.
