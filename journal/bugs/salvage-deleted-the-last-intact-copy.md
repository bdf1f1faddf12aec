# The salvage deleted the last intact copies of permanent keys (patches-1)

**Found by** a model testing recent fixes on three real nodes. It flipped one bit in a different table of one shard's permanent keys on each node, so each damaged record had two intact copies.

**Symptom.** All three replicas stayed in `copying_history`. The shard answered `unavailable` to retries, to new writes under text keys and to ledger reads, and `backup` failed.
No disk had the keys any more. No key executed twice.

**Cause.** `exciseDamagedFiles` removes a damaged table's bounds from every table before a peer has supplied the range. The keys are ordered by hash, so any three tables overlap.

**Fix, for the deletion.** Before it changes anything, the salvage links the store's files into `salvage-N`, with a copy of the manifest. The directory gets its name by a rename, after it is durable.
The node deletes the copies once its topology is confirmed and all its replicas are ready, so a restart or a partition keeps them. No clock or format is involved. A released binary ignores the directory.

The copy has the log too. Its segments are linked ([at first all but the last](repairs-2-salvage-copies-fill-the-disk.md)), and the log then deletes those instead of reusing them.

**Fix, for the recovery.** A replica whose peers have refused it for 2 s [salvages its history](../../docs/replication.md#salvage-copies). It reads its own copies around the damaged blocks,
merges its peers' partial records, and accepts a merged range only if that matches a count in its checkpoint. The counts already existed. Any ordinary chunk cancels the salvage.

| Hazard | Guard |
| --- | --- |
| A second salvage copies a store that was still being repaired | A copy's own missing ranges count only together with an older copy that reaches their index |
| A missing table's tombstones expose pruned records | Records in a gap are taken only where the checkpoint says that nothing was pruned |
| A peer's later record takes a lost one's place in the count | The count waits for a checkpoint as new as every source |
| The copy is of a discarded replica, from before an `override` | It is ignored, by its term |
| A crash, or a full disk | Records are stored atomically with the missing ranges. Nothing is excised before the copy is durable |

**Cost.** One link per file and a copy of 16 MiB during a salvage. Until the repair ends, deleted files free no space, which [filled a disk](disks-1-salvage-copy-fills-the-disk.md).
A node that lacks the space deletes the copies [once a peer has read their records](early-deletion-trusts-unread-peer.md). Without hard links the whole directory is set aside.
Two messages of cluster version 3. A count reads the shard's records of that kind, and that of closed listings loads the shard a second time. Neither was measured on a large store.
After a rollback to 7db0073, the log reuses the linked segments.

**Rejected, by reading the code.** Dropping only the damaged file leaves unknown gaps, which a receiver would take for unused keys. Pebble's sequence numbers do not say which entries a compacted or copied table had.
Cluster version 2 counts keys too, but a shard does not record whether it ran version 1 before, whose keys are uncounted.

**Failed attempt.** Merging every missing range, and accepting the union where there is no count, passed `TestReplicasMergeUncountedHistory`. But in `TestBlockThatEveryCopyLacksStaysMissing`
a replica then served 9,744 of 10,000 pages as its whole history, and two more guards failed. No rule can do better on these disks: inside a gap that all replicas share, a record that all have lost
reads the same as one that never existed. Only a count or checksum that was stored before the damage tells them apart.

**Fix, for uncounted history.** From cluster version 5, each checkpoint stores [checksums](../history-checksums.md) of the history that has no count, and a salvage accepts a merge that matches them.
The pages of UUIDv7 keys are merged by rows. Damage from before a range has its checksum is still refused, by the argument above.

**Tests.** `TestSalvageKeepsIntactRecordsAcrossAPowerLossAtAnySync`, `TestSalvageExcisesNothingWithoutACopy` and `TestSalvageCopyKeepsTheLogWhileItsSegmentsAreRecycled` fail without the first fix.
`TestReplicasRecoverUncountedHistoryAroundDifferentBlocks`, `TestReplicasMergeCountedHistoryAcrossPowerLosses` and `TestDiscardedReplicaSuppliesTheLastCopyOfCountedHistory` fail without the second.
`TestSalvageCopyIsExactOutsideItsGaps`, `TestCountedRangeIsCompleteOnlyWithEveryRecord` and the tests named `StaysMissing` check that no gap is accepted. `TestReplicasMergeUncountedHistory` was the expected failure.
`TestRandomDamageToSealedUnitsIsRepairedExactlyOrRefused` and `TestChecksumsMatchOnlyTheWholeHistoryOfAnyReplica` check the checksums.

On three real nodes, before the checksums:

| Damage on each node | Result |
| --- | --- |
| The original reproduction | Healthy; retries, new keys and a backup succeed |
| 18 tables of keys, ledger and provenance, flipped or deleted, with up to five kills during the repair (6 runs, 3 with a ledger retention of 30 s) | Healthy; the audit passes, and no retry of 2,300 changed |
| Different blocks of six compacted tables, in version 2 with one node on 7db0073 | The same |
| The 18 tables in version 2, with one node on 7db0073 | Shards without counts answer `unavailable`; no retry of 200 changed |
| Three tables of a shard's keys deleted, of about the same checkpoints | The shard answers `unavailable`, and `status` says why |
