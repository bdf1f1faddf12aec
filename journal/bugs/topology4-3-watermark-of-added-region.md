# topology4-3, clients4-2: an event stream during `add-region` crashed every node that got it

- **Found by** a tester, a model, on real processes.
- **Symptom.** A nil dereference in `GetWatermarks`, on up to all nodes of a cell.
- **Cause.** The stream used the node's layout, and the index follows that up to 100 ms later.
- **Fix.** The index gives a watermark only for a shard that it follows.
- **Test.** `TestWatermarkOfAShardThatTheNodeDoesNotFollowComesFromAPeer`.
