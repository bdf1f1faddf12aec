# limits4-9: item updates exhausted a node's memory

- **Found by** a tester, a model.
- **Symptom.** A job that updated one property of 13 MB of items took all nodes past 2 GiB, and again at each start. Without a cap, a checkpoint of 4 GiB panicked in Pebble.
- **Cause.** Each update keeps the item's whole state twice until the next checkpoint, which came only by time or log size.
- **Fix.** A node [bounds the unwritten state](../unwritten-state.md): it checkpoints early, refuses costly writes, and last pauses the apply, also in a replay.
- **Tests.** `TestUnwrittenStateStartsACheckpointDespiteAWaitingCapture`, `TestSlowStorePausesOnlyTheShardThatProducesState`, `TestReplayAfterARestartKeepsUnwrittenStateBounded`,
  `TestCheckpointBacklogRefusesOnlyNewCostlyWrites`, `TestUnwrittenBytesCountEachLargeChangedRowOnce`.
- **Cost.** Such a job gets `overloaded` at times, and causes more frequent checkpoints.
