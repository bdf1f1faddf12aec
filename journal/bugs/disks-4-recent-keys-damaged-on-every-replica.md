# Damage to recent UUIDv7 keys on every node discards every replica (disks-4, partly open)

**Found by** a model testing disk faults on three real nodes. It flipped a bit in a different table of a shard's recent UUIDv7 keys on each.

**Symptom.** All replicas stayed in `joining`, and the shard had no leader. The docs called these pages history, which repairs itself.

**Cause.** Loading a shard reads the generations of keys that it holds in memory. `markLostRanges` discarded a replica if a damaged table's bounds reached them, wherever the damaged block was.

**Fix.** The node takes those generations back from a salvage copy of the same checkpoint, if that has no gap in them. A crash repeats this, because the lost ranges are deleted afterwards.
The docs now call them live state.

**Cost.** Such a start reads and writes those generations once more.

**Still open.** The reproduction damages the loaded generations themselves, and still fails. That is a case of [damaged live state on every replica](live-state-damaged-on-every-replica.md).
Copying the generation from a peer was rejected by reading the code: each peer's is damaged too, is divided into other pages, and has the keys of another checkpoint.
A merge of rows would need a replica that exchanges history before it has loaded, and a way to exclude the rows of later entries.

**Attempt, not landed.** In [the prototype for live state](live-state-damaged-on-every-replica.md), each store also lost other pages of its unsealed unit, and their rows were merged outside the nodes.
With today's checkpoints, the union had every row of at least two replicas' checkpoints in 600 of 600 runs, so the data does survive. The prototype could prove that, and omit later rows, only because its rows
are numbered by entry. Real rows are ordered by hash, and their only count covers about 70 minutes of generations and omits the keys of version 1. A lost row would execute a write twice, and a later one would make
the replica skip a write that its peers execute. The merge also needs the replica that cannot load, which was not built.

**Second attempt, not landed.** In [the measurement on real nodes](live-state-damaged-on-every-replica.md), a peer had the same records in 96 to 100% of the 4 KiB blocks of UUIDv7 key pages, at up to 500 writes a second.
That counts all generations, of which only the latest change, so a checksum for each generation would verify most merges of the earlier ones. It would not help the generations that are being filled, and it still needs the replica that cannot load.

**Tests.** `TestReplicasRestoreIntactUnsealedHistoryOfADamagedTable` fails without the fix, and `TestGapInUnsealedHistoryRebuildsTheReplica` checks that no gap is accepted.
`TestReplicasWithDifferentDamageToUnsealedHistoryRecover` is expected to fail.
