# pause-ends-dated-differently: a missed pause added no time if only one of its actions had a lead

**Status.** Its cause, this fix and its tests were [reverted together](measured-offsets-reverted.md).

**Found by** a model testing the fixes of pauses, on real processes. A regression of 2d6b155 and 54c2282. Promises DR-4 and TM-3.

**How it showed.** A region was down during a pause of 10 s, and the deciding shard stalled for 2 s or failed over. Then the fastest region was cut off, or a third region's clocks stepped by 20 s. The auction got 0 s. At 9712491 it got 10 s.

**Cause.** One end was dated by the measured offset and the other by its age. The error of the age used to cancel between the ends, and now changed the length. The trading switch had the same mistake.

**Fix**, in version 3. Unless both ends are measured, the later one to arrive gets the offset of the other, so the length is the difference of the timestamps, as at 9712491.
A start that is not measured, or follows such an end, is not dated before that end. A shard whose lead has grown since its measurement dates a drop's actions by their timestamps; see [cancellation-dated-before-close](cancellation-dated-before-close.md).

**Comparison.** The test world ran 9,500 random schedules on three builds: constant offsets, stalls, at most one step of any region, a cut, short restarts of the receiver, and delayed links. A result is wrong if it is off by 0.6 s or more.

| Wrong results | 9712491 | Before the fix | With it | Right at 9712491, wrong with it |
| --- | --- | --- | --- | --- |
| 4,000 with pauses | 2,502 | 1,126 | 1,197 | 0 |
| 4,000 with outages | 1,393 | 1,118 | 1,096 | 0 |
| 1,500 with a cancellation | 480 | 105 | 131 | 0 |

Another 9,500 schedules, with new seeds, also had none in the last column.

**Attempt that was not kept.** An action carried its lead also after a possible step, and the receiver took the later of the age and the converted time. That had only 850 wrong pauses and 98 wrong cancellations,
but 5 of the schedules were right at 9712491, and it was more code.

**Cost.** One byte in each measured action. 745 of the schedules were right before the fix and are wrong with it, and were wrong at 9712491 too. Among them is a [step forward between the two actions](../open-time.md#bugs-of-this-cause), which adds too much time.

**Tests.** `TestRandomStallsOfDecidingRegionsChangeNoMissedBlock` and `TestStepAfterMissedPauseDoesNotMoveItBeforeOpening` fail without the fix.
