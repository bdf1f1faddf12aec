# The salvage deleted the last intact copies of permanent keys (patches-1, partly open)

**Found by** a model testing recent fixes on three real nodes. It flipped one bit in a different table of one shard's permanent keys on each node, so each damaged record had two intact copies.

**Symptom.** All three replicas stayed in `copying_history`. The shard answered `unavailable` to retries, to new writes under text keys and to ledger reads, and `backup` failed.
No disk had the keys any more. No key executed twice.

**Cause.** `exciseDamagedFiles` removes a damaged table's bounds from every table before a peer has supplied the range. The keys are ordered by hash, so any three tables overlap.

**Fix, for the deletion.** Before it changes anything, the salvage links the store's files into `salvage-N`, with a copy of the manifest. The directory gets its name by a rename, after it is durable.
The node deletes the copies once its topology is confirmed and all its replicas are ready, so a restart or a partition keeps them. No clock or format is involved. A released binary ignores the directory.

**Cost.** One link per store file during a salvage. Until the repair ends, deleted files free no space, which is at most the store's size for each copy. Without hard links the whole directory is set aside.

**Still open.** The cell does not recover by itself, and no command reads the copies. A replica that is discarded for damaged live state keeps its store in the copy, but not its log after the checkpoint:
segments are reused, so they cannot be linked, and copying them could fill the disk in a crash loop.

**Rejected, by reading the code.** Dropping only the damaged file leaves a range with unknown gaps, and can expose records that its tombstones had deleted.
A `historyChunk` claims to have all records of its range, so a receiver would take the gaps for unused keys, and execute them again.
The union of three partial stores has the same fault if a record is damaged in all of them.

**Left to try.** Serve partial chunks from the salvage copies, in a new message of cluster version 3, and merge them. Permanent keys are independent records, unlike pages and units, which replicas may divide differently.
The merge needs a proof of completeness, such as a count of the shard's permanent keys in the replicated state. Without a match the range must stay missing.

**Tests.** `TestSalvageKeepsIntactRecordsAcrossAPowerLossAtAnySync` and `TestSalvageExcisesNothingWithoutACopy` fail without the fix. `TestRepairDamagedSegment` checks on real nodes that the copy is deleted.
`TestStoresWithDifferentDamagedTablesTogetherServeEveryRecord` is expected to fail.
In a rerun of the reproduction, the copies had all 16 tables of the shard's keys, byte for byte, and the shard stayed unavailable. With two damaged nodes, both were repaired and deleted their copies.
