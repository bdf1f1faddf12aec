# draws-4, record-1, record-3: a missed pause added too much time

**Found by** models testing draws and recorded histories, with `draws-4.py`, `record-1.py` and `record-3.py`. The fix of [drops-13](drops-13-missed-pause.md) caused it.

**Symptom.** Two pauses of 0.3 s in all, during a region's outage, moved its auction by 42 s, so a late bid could win. A missed pause during "trading off" counted twice.

**Cause.** The queued pause added the time until its arrival, and the resumption behind it took nothing back. Pauses and outages were sums, which cannot show an overlap.

**Fix**, from version 3. A shard adds a missed pause when it hears of its end. It records the periods that a drop's deadlines include, and adds only the time outside them and its own outages.

The first model also saw, once in 14 upgrades under faults, a draw that stayed `drawing` for 45 s; its logs were lost. `TestRandomOutagesLeaveNoDropUnfinished` leaves a drop unfinished in 14 of 60 seeds
without these fixes, so this is the likely cause. It also found that time from before the upgrade could still count twice; a shard now takes that time as counted. All of 3,600 seeds then passed.

Several pauses that arrived in one definition were taken as one period, which [pauses-7](pauses-7-merged-pauses.md) corrected.

**Cost.** A drop's record has up to 64 periods.

**Tests.** `TestPausesThatEndedBeforeTheyArriveAddOnlyTheirDuration` and `TestMissedPauseDuringTradingOutageCountsOnce`. The scripts pass.
