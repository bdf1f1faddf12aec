# A stream that opens during a cut starts early if the remote cell's time is behind

**Fixed** by [starting at a log position](../stream-start.md), which has the current tests. The rest describes cluster version 3, whose cursors are still converted this way.

- **Found by** a model testing the fix of [K7](K7-stream-start-during-a-cut.md). With all clocks of the remote cell 120 s behind, a stream delivered events from 33 s before its opening. It skipped none, whereas release 7db0073 skips events.
- **Cause.** The start moves back by the lag that is measured after the heal. But timestamps follow the other cells until the cut, and only then fall behind, so their lag at the opening may have been less.
- **Open.** The ledger does not say how far behind each entry was. Without the correction, the expected failure passes and `TestStreamThatOpensDuringACutAllowsForTheRemoteClock` skips an event.
  No record can decide it in general: a cell whose clocks slew back just before the opening, and one whose clocks do so just after it, can give the same timestamp to an event on either side of it. So the stream errs towards delivering.
- **With right clocks.** By reading, answers that stay delayed by over 0.5 s count as a lag too. One direction's delay cannot be told from a lag, and ignoring a real lag would skip events. A [stalled disk](stream-starts-early-during-a-stall.md) no longer counts.
- **Test.** `TestStreamThatOpensDuringACutOmitsOlderEventsOfACellThatIsBehind` is an expected failure.
