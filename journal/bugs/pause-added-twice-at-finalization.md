# pause-added-twice-at-finalization: a draw that was paused during `upgrade finalize` got the pause twice

**Status.** Its cause, this fix and its tests were [reverted together](measured-offsets-reverted.md).

**Found by** a model testing the fixes of pauses, on real processes. A regression of 54c2282. Promises DR-4 and TM-3.

**How it showed.** Another region's clocks were 40 s fast. A pause of 10 s around the finalization added 18 s to the draw.

**Cause.** The upgrade took the pause's timestamp, 40 s in the future, as the start of the local pause. That was thus empty, and the resumption added the pause's period, which is in cell time, as missed.

**Fix**, in version 3. The local pause starts no later than the last entry before the upgrade. It has no cost.

**Test.** `TestFinalizationDuringPauseUnderTimestampLeadCountsItOnce` fails without the fix.
