# actions-2: two pauses through one region and a third through another lost the superseded period

**Found by** a model testing 4440002 on real processes, which also proposed the fix. Promises DR-4 and EC-21.

**How it showed.** An operator paused a drop twice through one region, and 8 s later through the auction's region, which was cut off. The auction gained 6.5 s instead of 14.8 s.

**Cause.** `recordSupersededAction` did not add the second pause's period, because the first one's covered it. It then removed the first one's, because that pause had ended.

**Fix**, from version 3. It removes the periods of ended pauses first. This has no cost.

**Test.** `TestRepeatedSupersededPauseCountsInFull` fails without the fix. The real-process case passes.
