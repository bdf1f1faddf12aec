# A shard whose live state is damaged on every replica does not recover (partly open)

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

**Partial fix.** From cluster version 5, each checkpoint stores a checksum of the rows of all tables: players, items, listings, holds, orders and others. A table keeps 32 bits of each stored row's hash, so it can replace that row's term without a read.
The [salvage of a discarded replica](disks-4-recent-keys-damaged-on-every-replica.md) fills the gaps from a peer, and accepts only a state that matches. A row that is readable in a gap may be current or outdated, so it tries each order of precedence.
One wrong row passes with a probability of 2^-32 for each candidate. The checksum is in no replicated record, so apply is unchanged.

The second attempt's measurement was too pessimistic. It compared whole blocks, but a changed row is usually in a newer table of the same store, and so is not lost.

| Run | Result |
| --- | --- |
| `TestRandomDamageToLiveStateIsRepairedExactlyOrRefused` with `-damage-seed-count 300`: 1 to 4 of 64 registers, random stops | 251 recovered, 49 refused, no wrong state |
| Three real nodes, 100,000 players in one shard, killed at once, with one bit flipped in each node's largest table of players. About 17, 87 and 420 mints a second, two runs each | All 6 were ready within 7 s, and no retry changed |

**Rejected, by reading the code.**

| Option | Why not |
| --- | --- |
| Read each row's old value when a checkpoint is written | A random read for each changed row |
| A map of hashes outside the state machine | About 24 bytes a record, and another scan at each start |
| Store each checkpoint's changed keys, and trust the others | A row that is created and removed between two checkpoints is in no list, but may be in a peer's store |
| Replay from the oldest checkpoint, and compare what is readable | An error that reaches only a later gap is not noticed |

**Cost.** 4 bytes of memory a row, and one hash for each row that is written or loaded. `BenchmarkLoad` took 1,272 to 1,430 ns a player before and 1,028 to 1,531 after, on a machine too busy to show a difference. The time of a checkpoint was not measured.

**Still open.** The salvage refuses if a lost row differs in every peer's checkpoint, which is likely for a whole missing file of a busy shard. It also refuses a gap in the records that are no rows,
such as the header, the outbox and the drops, and a checkpoint from before version 5.

**Left to try.** Replay the log from an inexact earlier merge to produce candidates, which the checksum makes safe.

**Tests.** `TestReplicasWithDifferentDamageToUnchangedLiveStateRecover` fails without the fix. The economy's test world compares the checksum with the stored rows at each restart.
`TestReplicasWithDifferentDamageToLiveStateRecover` now loses registers that have changed between the checkpoints, and is expected to fail.

[fixes14b-1](fixes14b-1-removed-rows-defeat-the-salvage.md) added the replica's own removals to the candidates, and lets the others continue from the first replica that recovers.
