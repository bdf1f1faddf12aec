# A stream that opens during a cut starts early if the remote cell's time is behind

- **Found by** a model testing the fix of [K7](K7-stream-start-during-a-cut.md). With all clocks of the remote cell 120 s behind, a stream delivered events from 33 s before its opening. It skipped none, whereas release 7db0073 skips events.
- **Cause.** The start moves back by the lag that is measured after the heal. But timestamps follow the other cells until the cut, and only then fall behind, so their lag at the opening may have been less.
- **Open.** The ledger does not say how far behind each entry was. Without the correction, the expected failure passes and `TestStreamThatOpensDuringACutAllowsForTheRemoteClock` skips an event.
  No record can decide it in general: a cell whose clocks slew back just before the opening, and one whose clocks do so just after it, can give the same timestamp to an event on either side of it. So the stream errs towards delivering.
- **Without wrong clocks.** The recorded check saw events from 1.3 to 3.1 s before the opening, in four of six runs. The two streams that were examined opened during stalled disks or pauses. By reading, `getStartPosition` takes the oldest timestamp of the shards that answer, and a stalled one's is old. No fix was attempted, and no test has this case.
- **Test.** `TestStreamThatOpensDuringACutOmitsOlderEventsOfACellThatIsBehind` is an expected failure.
