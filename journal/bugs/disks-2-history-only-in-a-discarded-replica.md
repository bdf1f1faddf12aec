# History that only a discarded replica had was not repaired (disks-2)

**Found by** a model testing disk faults on an upgraded world. It damaged a shard's live state on one node, and deleted a different table of its keys on each of the others.

**Symptom.** The shard answered `unavailable` to retries, although the first node's salvage copy had the deleted keys.

**Cause.** Only the replacement of the discarded replica read that copy. It needs the history up to its snapshot, which is later than the copy's checkpoint, and an upgraded shard has no counts to verify a merge.

**Fix.** The copy answers its peers' ordinary requests, as the discarded replica would have: outside its gaps, and if its checkpoint is late enough. The repaired peer then supplies the rest. No format changes.

**Cost.** While a node lacks history and has a copy, each peer's refused requests read the copy once in 2 s.

**What that left.** If the copy's checkpoint is older than those of both peers, nothing shows that their missing tables had no record of the entries in between.
The copy's log has those entries, but applying them needs the live state. The reproduction recovered in 2 of 4 runs; the checkpoints of the other two were not compared.

**Failed attempt.** The copy answered whatever its checkpoint was. The expected-failure test then passed, but in `TestOldestCheckpointDoesNotHideALaterRecord` all three replicas
reported complete history without a record that no disk had. For an idempotency key, that would execute a write twice.

**No repair without a checksum is safe.** The two tests differ only in a record that the peers stored, after the first node had stopped, in the range that they then lose. Everything readable is equal,
so any rule that repairs one accepts the loss in the other. Only a count or checksum that was stored before the damage tells them apart.

In [ten kills of a shard's three real replicas](live-state-damaged-on-every-replica.md), no two checkpoints were equal, so one replica in three has the oldest.

**Second fix.** From cluster version 5 a snapshot includes the [checksums](../history-checksums.md) of its checkpoint. The replacement of the discarded replica merges its copy with what the peers have left,
and accepts the result only if it matches them. The peers then copy from it. A later record that no disk has makes the sums differ, so the two tests are told apart.

**Rejected, by reading the code.** Adding the peers' later records to the copy's in the replacement has the same limit, and would bring back what the snapshot has pruned.

**Tests.** `TestDiscardedReplicaSuppliesUncountedHistoryToAPeer` fails without the fix, and `TestGapOfDiscardedReplicaStaysMissing` checks that no gap is served.
`TestDiscardedReplicaWithOldestCheckpointSuppliesUncountedHistory` was the expected failure.
