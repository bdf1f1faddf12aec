# pause-added-twice: with fast clocks and a cut, a part of a pause is added twice

**Found by** a model testing 9c229ca on real processes. Its parent has it too. Promise DR-4.

**How it showed.** The clocks of one region were 20 s fast. A pause of 12.2 s was executed on both sides of a cut, and the extension grew to 16.6 s at the heal.

**Cause.** The local pause is in cell time and the history in timestamps, which follow the fastest region, so the periods do not overlap.

**Failed attempt.** [Dating by a measured offset](measured-offsets-reverted.md) fixed it, but caused bugs that were as bad, and was reverted.

**Test.** `TestPauseOfRegionWithFastClocksCountsOnce`, an expected failure. There the same mismatch makes a pause of 13 s count as 12 s.

**Fixed** from cluster version 4, which [dates no control](../drop-controls.md). `TestDropScripts` has the schedule, and replaces the expected failure.
