# fixes19a-1: after a cell's restore, a tombstone of the earlier life prevented a repair

- **Found by** a tester, a model, on real processes. It is outside the fault model.
- **How it showed.** After `restore --cell`, a shard moved to a cell that it had left before. During the next move, two of its nodes restarted with damaged live state. No salvage started, and the shard had no leader.
- **Cause.** `listDiscardedShards` ordered the tombstone and the log's first entry by term, and a restore restarts the terms.
- **Fix.** It uses `Configuration.IsBefore`, which compares the lives first.
- **Test.** `TestTombstoneOfAnEarlierLifeDoesNotPreventARebuild`.
- **Cost.** None.
