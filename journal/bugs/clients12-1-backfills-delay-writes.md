# clients12-1: one subject's `after_versions` streams delayed all writes

- **Found by** a tester, a model.
- **How it showed.** Beside 240 streams of 20,000 players, a game server's writes had a p99 of 2.9 to 6.7 s.
- **Cause.** Backfills read the shards without the scheduler. Each batch also sorted all starts for its cursor, and all streams parsed their players at once.
- **Fix.** Backfills are bulk work of their caller's flow. See [the design](../scheduled-service-reads.md), which has the numbers and the cost.
  A player's stream also leaves half of the player's burst of work unused. Before, its other requests got `rate_limited` during a catch-up.
- **Tests.** `TestBackfillWaitsForItsCallersFlow`, `TestCatchUpOfAStreamLeavesThePlayerARateForOtherRequests`.
