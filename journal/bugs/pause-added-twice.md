# pause-added-twice: with fast clocks and a cut, a part of a pause was added twice

**Found by** a model testing 9c229ca on real processes. Its parent has it too. Promise DR-4.

**How it showed.** The clocks of one region were 20 s fast. A pause of 12.2 s was executed on both sides of a cut, and the extension grew to 16.6 s at the heal.

**Cause.** The local pause is in cell time and the history was in timestamps, which follow the fastest region, so the periods did not overlap.

**Fix and cost.** Those of [pause-in-future](pause-in-future.md).

**Test.** `TestPauseOnBothSidesOfCutCountsOnceUnderClockOffsets` fails without the fix. On real processes, built with an offset in the nodes' wall clock, a pause of 13.3 s added 15.1 s before the fix and 13.1 s with it.

**A wrong test.** This bug's case of `TestPauseOfRegionWithFastClocksCountsOnce` expected 12 s, but its auction is paused for 13 s. It got 13 s with right clocks too, so it never showed the bug. It now requires 13 s.
