# pause-in-future: a missed pause of a region with fast clocks added no time

**Found by** a model testing 9c229ca on real processes. Its parent has it too. Promise DR-4.

**How it showed.** A region whose clocks were 20 s fast paused a drop for 6 s while another was down. That one restarted at once, and extended nothing.

**Cause.** A pause's period was in timestamps, which follow the fastest region. `addMissedTime` clips it to the cell time, and a final pause is added only once.
The start of a current pause and the time of a cancellation had the same mistake, so an auction with time left could close.

**Fix**, from version 3. A shard dates each action by its own clock when it first hears of it, as for [the trading switch](outage-misdated-by-timestamp-lead.md), and keeps that date. Timestamps still identify and order the actions.
Only moving the period into the past was rejected on paper, because it widens [pause-added-twice](pause-added-twice.md).

**Cost.** Up to five integers in each action. Where [the age of a timestamp applies](../../docs/time.md#actions-that-arrive-late), a pause shares the trading switch's [error after a step](outage-misdated-by-clock-step.md).
The fix caused [pause-ends-dated-differently](pause-ends-dated-differently.md). Since that was fixed, a shard whose lead has grown since its measurement uses the timestamps again, and this bug remains there.

**Tests.** `TestPauseOfRegionWithFastClocksCountsOnce`, `TestRandomClockOffsetsAndCutsChangeNoMissedPause`, `TestClockStepsOfOtherRegionsChangeNoMissedPause`,
`TestMissedActionAffectsOnlyAuctionThatHadTimeLeftUnderClockOffsets` and `TestRandomActionsAndFaultsExtendDeadlinesByThePausesUnderTimestampLead` fail without the fix.
On real processes, built with an offset in the nodes' wall clock, a missed pause of 18 s added nothing before the fix and 18.00 s with it: with the deciding region 20 s fast, and with a third 60 s fast and cut off.
