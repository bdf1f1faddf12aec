# core4-3: an unsaved topology let an old disk revive a moved shard

- **Found by** a tester, a model.
- **How it showed.** A node with a full `world_file` volume deleted its moved replicas. After a restart, a peer on an old disk substituted its vote, and two cells acknowledged writes of one shard.
- **Cause.** The node only logged the failed save, and its topology was the only record of why the replica was gone.
- **Fix.** A tombstone is that record. The node also repeats the save every second, `UpdateWorld` returns the failure, and `status` has a notice. See [the design](../deleted-replicas.md).
- **Tests.** `TestOldDiskDoesNotReviveAMovedShardBesideAnUnsavedTopology` failed before. `TestFailedSaveOfTheTopologyIsRepeated` covers the retry.
- **Cost.** One small record for each shard of the region that a node lacks, and after each start one query for each. It needs cluster version 5.
