# topology4-4: after a shard move, a new stream replayed old entries

- **Found by** a tester, a model, on real processes.
- **Symptom.** The players of a silent shard started at the move or finalization, or got `cursor_expired` once that was pruned.
- **Cause.** A node that is no index node kept the last watermark of each shard that it had stopped following.
- **Fix.** Such a node uses its own watermarks only for the shards of its cell, and asks an index node for the others.
- **Test.** `TestWatermarkOfAShardThatTheNodeDoesNotFollowComesFromAPeer`.
