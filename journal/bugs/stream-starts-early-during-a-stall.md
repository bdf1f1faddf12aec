# A new stream started early while a disk stalled

**Fixed** by [starting at a log position](../stream-start.md), which has the current tests. The rest describes cluster version 3, whose cursors are still converted this way.

- **Found by** a model checking a record of requests. In four of six runs with right clocks, streams delivered events from 1.3 to 3.1 s before their opening. Another reproduced it on real processes: after a pause of 15 s, streams started 15.2 s early in 4 of 8 rounds, and with the fix in none of 5. Promise HI-5.
- **Cause.** A shard whose disk stalls still answers reads, with the timestamp of its last entry. A stream took that for the shard's clock, in two places:
  at its opening, where the shards that answer bound the start of a silent one, and when it measured the silent shard's lag afterwards.
- **Fix.** The answer has the age of the last entry, and both places add it. The age leaves out recent steps of the cell's time, because a step that the ledger has not recorded yet would hide the earlier lag, and the stream would skip events.
- **Cost.** One field between nodes, `entry_age`, from cluster version 3. Earlier versions still started early.
- **Ended** in cluster version 4's release: [an older world no longer serves](../cluster-version.md#versions-1-and-2-no-longer-serve).
- **Tests.** `TestStallOfAnotherShardDoesNotMoveTheStartOfAStream`, `TestStallOfAShardAfterTheHealDoesNotMoveTheStartOfAStream` and `TestStreamAllowsForAClockStepThatAStalledShardHasNotRecorded`
  in `internal/service/history`, and `TestEntryAgeCountsADiskStallButNoClockStep` in the simulator.
