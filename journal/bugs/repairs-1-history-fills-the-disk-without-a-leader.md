# Copied history filled the disk while a salvage copy had to stay (repairs-1)

**Found by** a model testing repairs on three real nodes. On a disk that was 74% full it damaged one shard's live state and two shards' permanent keys, and started the node while a peer was down.

**Symptom.** The disk was at least 98% full within 12 s, and the node exited in 2 of 4 runs. 7db0073 is not affected.

**Cause.** [The early deletion](disks-1-salvage-copy-fills-the-disk.md) needs a leader of the discarded replica's shard. Copying the other shards' history needs none, so it used the space first.

**Fix.** A node that started with salvage copies requests no history while its disk is nearly full and an empty replica has no leader. Nothing more is deleted, and no format or clock is involved.

**Cost.** The other shards' history has one copy less until that shard has a leader, or the operator frees space. The usage is read once a second, so copying can enter the reserve.
A copy that stays because no peer has all of a shard's history does not defer the requests, since replicas repair each other through them. That [can still fill the disk](kept-copy-fills-the-disk.md).

**Test.** `TestHistoryRepairOnNearlyFullDiskWaitsForLeaderOfDiscardedReplica` fails without the fix. The reproduction passes; it was rerun only together with [repairs-2's fix](repairs-2-salvage-copies-fill-the-disk.md).
