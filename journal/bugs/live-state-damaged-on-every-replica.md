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

**Left to try.** A checksum of the stored records in each checkpoint, or merging only equal checkpoints. Either needs a replica that keeps its ID and log while it cannot load, exchanges records in that state,
and is discarded only once its shard has a leader. That changes recovery after every damage to live state, and was not built. It could not help a disk that was written before it.

**Test.** `TestReplicasWithDifferentDamageToLiveStateRecover` is expected to fail.
