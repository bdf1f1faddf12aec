# A shard whose live state is damaged on every replica does not recover (open)

**Found by** a model fixing [salvage-deleted-the-last-intact-copy](salvage-deleted-the-last-intact-copy.md). On three real nodes it deleted one table of a shard's live state from each.

**Symptom.** Each node discards its replica. All stay in `joining`, and the shard has no leader. `status` says that no node has the state.

**Cause.** Replicas checkpoint at different entries, and a record of the live state changes in place. A peer's record is of another entry, and nothing stored says whether it changed in between.
The log cannot bring the checkpoints to one entry, because applying it needs the whole state.

**What was done.** Each `salvage-N` now has the log too, so the repair destroys nothing. With the deleted table put back and `salvage-1` copied to `replicas` on each node,
the cell became healthy, the audit passed, and retries of the last 300 writes returned their results. That helps only if the file can be read again, and it rewinds the cell's other shards, which were idle in that run.

**Attempt, not landed.** A prototype on the replication tests' machine made every replica checkpoint and flush before each 64th entry. After a stop, each store lost another 8 of its 64 registers,
took them from a peer's store, and was compared with the true digest of its own checkpoint. The merge ran outside the nodes. Each row has 200 seeds and 1,200 merges.

| Stop | Checkpoints | Runs with one index on all | Wrong merges | Runs with a right merge for two replicas |
| --- | --- | --- | --- | --- |
| All at once | Staggered, as today | 0 | 351 | 185 |
| All at once | Aligned | 197 | 12 | 200 |
| Up to 350 ms apart | Staggered | 0 | 582 | 168 |
| Up to 350 ms apart | Aligned | 143 | 228 | 200 |
| One node 3 s earlier | Staggered | 0 | 919 | 128 |
| One node 3 s earlier | Aligned | 0 | 806 | 197 |

That machine overwrites its registers in a fixed cycle of 64, so the last column says little about real shards. Alignment leaves unequal checkpoints, and an unverified merge of those is often wrong.
Verifying one needs a hash that no checkpoint stores. `State.GetHash` reads the whole state, and takes the idempotency keys from a stored running hash, which does not notice a lost page.

**Second attempt, not landed.** Before building a checksum, its gain was measured on three real nodes with two shards and 50,000 players, killed at once. Each replica's live state was divided into blocks of 4 KiB.
A checksum can accept a merge only if a peer has exactly the lost block's records.

| Mints a second | Shards with two equal checkpoints | Blocks that a peer has unchanged |
| --- | --- | --- |
| 0 | 0 of 2 | 98% |
| 20 | 0 of 4 | 90 to 92% |
| 500 | 0 of 4 | 1 to 40% |

So merging only equal checkpoints would never have run, since even an idle shard appends entries, and a checksum would repair an idle world but rarely a busy one. The blocks of a busy shard need the entries between two checkpoints.
Pebble's newer tables have those changes until a compaction, but nothing maps its sequence numbers to indexes. Neither was built: each changes the stored format and the recovery after every damage, and could not be tested safely in the time.

**Left to try.** A checksum of the stored records in each checkpoint, or merging only equal checkpoints. Either needs a replica that keeps its ID and log while it cannot load, exchanges records in that state,
and is discarded only once its shard has a leader. That changes recovery after every damage to live state, and was not built. It could not help a disk that was written before it.

**Test.** `TestReplicasWithDifferentDamageToLiveStateRecover` is expected to fail.
