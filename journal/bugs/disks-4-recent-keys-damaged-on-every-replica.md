# Damage to recent UUIDv7 keys on every node discards every replica (disks-4)

**Found by** a model testing disk faults on three real nodes. It flipped a bit in a different table of a shard's recent UUIDv7 keys on each.

**Symptom.** All replicas stayed in `joining`, and the shard had no leader. The docs called these pages history, which repairs itself.

**Cause.** Loading a shard reads the generations of keys that it holds in memory. `markLostRanges` discarded a replica if a damaged table's bounds reached them, wherever the damaged block was.

**Fix.** The node takes those generations back from a salvage copy of the same checkpoint, if that has no gap in them. A crash repeats this, because the lost ranges are deleted afterwards.

**Cost.** Such a start reads and writes those generations once more.

**What that left.** The reproduction damages the loaded generations themselves, and still failed. That is a case of [damaged live state on every replica](live-state-damaged-on-every-replica.md).
Copying the generation from a peer was rejected by reading the code: each peer's is damaged too, is divided into other pages, and has the keys of another checkpoint.
A merge of rows would need a replica that exchanges history before it has loaded, and a way to exclude the rows of later entries.

**Attempt, not landed.** In [the prototype for live state](live-state-damaged-on-every-replica.md), each store also lost other pages of its unsealed unit, and their rows were merged outside the nodes.
With today's checkpoints, the union had every row of at least two replicas' checkpoints in 600 of 600 runs, so the data does survive. The prototype could prove that, and omit later rows, only because its rows
are numbered by entry. Real rows are ordered by hash, and their only count covers about 70 minutes of generations and omits the keys of version 1. A lost row would execute a write twice, and a later one would make
the replica skip a write that its peers execute. The merge also needs the replica that cannot load, which was not built.

**Second attempt, not landed.** In [the measurement on real nodes](live-state-damaged-on-every-replica.md), a peer had the same records in 96 to 100% of the 4 KiB blocks of UUIDv7 key pages, at up to 500 writes a second.
That counts all generations, of which only the latest change, so a checksum for each generation would verify most merges of the earlier ones. It would not help the generations that are being filled, and it still needs the replica that cannot load.

**Second fix.** From cluster version 5, a node whose discarded replica has had no leader for 2 s completes that replica's checkpoint in memory. It requests the gaps from its peers' stores or salvage copies,
merges the rows, and compares them with the [checksums](../history-checksums.md) of that checkpoint. It then installs the state with the copy's log, as a repair from the archive does, so the replica has its ID, votes and entries again.
The replica that cannot load was not needed: the ordinary repair of one damaged node is unchanged.

| Hazard | Guard |
| --- | --- |
| A peer's checkpoint has rows of later entries | They are omitted by their timestamp, or because their key is pending. A mistake, as after two entries with one timestamp, fails the checksum |
| A peer's copy is of a log that an `override` has dropped | The same checksum. No count ever uses such a response |
| The generations share a checksum with 70 minutes of sealed ones | Those are read from the copy, and their gaps are merged too |
| A crash during the merge | Nothing is stored before the installation |
| The log was recycled exactly up to the checkpoint (6 of 300 random runs) | A log of the same generation may begin right after it |

**Cost of that.** Two messages, used only while a shard has no leader. The node holds the shard's live state and at most 512 MiB of its peers' pages in memory, and reopens its store, which interrupts its other shards.

On three real nodes, with a different blob file of the loaded generations damaged on each (one run each): c57a456f had no leader after 60 s. With the fix all nodes were ready after 13 s, the audit passed, and no retry of 43,000 changed.

**Tests.** `TestReplicasRestoreIntactUnsealedHistoryOfADamagedTable` fails without the fix, and `TestGapInUnsealedHistoryRebuildsTheReplica` checks that no gap is accepted.
`TestReplicasWithDifferentDamageToUnsealedHistoryRecover` was the expected failure. `TestRandomDamageToUnsealedUnitsIsRepairedExactlyOrRefused` tries random losses,
and `TestRowFilterRestoresTheKeysOfAnEarlierCheckpoint` the filter at each entry of a shard.
With `-damage-seed-count 300`, all 149 runs in which each row survived somewhere ended with the exact state, and no replica of the others served a wrong one.
