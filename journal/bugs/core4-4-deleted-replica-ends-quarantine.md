# core4-4: a replaced node's deleted replica ended the quarantine of an old disk

- **Found by** a tester, a model.
- **How it showed.** The old disk and a lagging node elected a leader without the successor, and a balance went from 1,100 to 100.
- **Cause.** A report of no replica counted as a lost disk once a majority of the placement had answered.
- **Fix.** Reports include a tombstone, so the old disk awaits the successor. See [the design](../deleted-replicas.md).
- **Tests.** `TestDeletedReplicaDoesNotEndQuarantineOfOldDisk` and `TestFinalizationWritesTheTombstonesOfEarlierDeletions` failed before.
- **Cost.** One small record for each shard of the region that a node lacks, and after each start one query for each. It needs cluster version 5.
