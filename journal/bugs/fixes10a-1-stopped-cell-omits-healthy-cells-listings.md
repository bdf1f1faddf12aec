# fixes10a-1: while a cell was down, searches omitted the healthy cells' listings

- **Found by** a tester, a model. With one of a region's three cells killed, 199 of 200 searches after a write on a healthy cell were empty, with `missing_regions`. No release had it.
- **Cause.** `applyStep` measured the backlog from the least watermark, which was the dead shard's, or zero for a shard that was not loaded. A search then waited only 50 ms, and idle shards need up to 135.
- **Fix.** The backlog is measured from the region's timestamp, which ignores stalled shards. See [token-waits.md](../token-waits.md#when-a-search-waits).
- **Test.** `TestSearchWaitsOnlyForLiveShardsWhileAnotherIsDown`. It replaces a case that required the 50 ms and did not check which shards were omitted.
  `TestUnappliedBacklogLimitsWaitForNearTimestamp` keeps the 50 ms for a real backlog.
- **Cost.** While some shards of a region are down or still loading snapshots, a search with a newer token waits for the current ones, up to 400 ms instead of 50. It never waits for the others. A catch-up by snapshots was not timed again.
