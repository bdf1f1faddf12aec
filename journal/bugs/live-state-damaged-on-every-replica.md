# A shard whose live state is damaged on every replica does not recover (open)

**Found by** a model fixing [salvage-deleted-the-last-intact-copy](salvage-deleted-the-last-intact-copy.md). On three real nodes it deleted one table of a shard's live state from each.

**Symptom.** Each node discards its replica. All stay in `joining`, and the shard has no leader. `status` says that no node has the state.

**Cause.** Replicas checkpoint at different entries, and a record of the live state changes in place. A peer's record is of another entry, and nothing stored says whether it changed in between.
The log cannot bring the checkpoints to one entry, because applying it needs the whole state.

**What was done.** Each `salvage-N` now has the log too, so the repair destroys nothing. With the deleted table put back and `salvage-1` copied to `replicas` on each node,
the cell became healthy, the audit passed, and retries of the last 300 writes returned their results. That helps only if the file can be read again, and it rewinds the cell's other shards, which were idle in that run.

**Left to try.** Checkpoints at the same entries on all replicas, each with a stored hash of the state, would make live state mergeable as history is.
They are staggered on purpose, so that a cell's nodes do not all checkpoint at once.

**Test.** `TestReplicasWithDifferentDamageToLiveStateRecover` is expected to fail.
