# pause-evicted-by-pauses (open): 128 repeated pauses evict the start of a missed pause

**Found by** a model fixing the history of actions, in a test of the state machine. Promise DR-4.

**How it showed.** A region was down while a pause was repeated 130 times, and first heard from a third region. Its auction lost the first 8 s.

**Cause.** The history has 128 actions, and each repeated pause has a period of its own.

**Not attempted**, for lack of time. It is the remainder of [pause-evicted-by-resumptions](pause-evicted-by-resumptions.md).

**Test.** `TestRepeatedActionsEvictNoMissedPause/PAUSE`, an expected failure.
