# K36: a replica that misses the archive copies all history again

**Found by.** A model reading the journal.

**How it showed.** The replica stored as many bytes as the history that it already had. A snapshot also restarts at a leader change.

**Cause.** A snapshot starts a new generation of the store, which inherits nothing.

**Fix.** In cluster version 4 the replica [keeps its history across the snapshot](../history-transfer.md#keeping-history-across-a-snapshot).

**Cost.** The live state is written twice.

**Tests.** `TestReplicaThatMissedTheArchiveReceivesOnlyNewHistory`, `TestRestartAtEachStepOfHistoryReuse`, `TestComparedCheckpointsDifferOnlyWhereDeclared`.
