# fixes14b-1: removed rows defeated the salvage of live state

- **Found by** a tester, a model, on real processes.
- **How it showed.** While the only load cancelled listings, each of three nodes lost other blocks of them. No replica recovered, in 3 of 3 runs.
  If only one did, `status` advised an `override` and called its log the most complete, although the others' logs were in `salvage-N`.
- **Cause.** An earlier peer's checkpoint has the rows that the replica has removed since, so every merge failed the checksum. Each replica needed an exact merge of its own, and `status` took a discarded replica for a lost disk.
- **Fix.**
  - The merge also tries each candidate without the keys that the replica's readable tombstones delete. The checksum still decides, now among at most 13 candidates instead of 9 in a cell of three.
  - A replica whose merge fails downloads the stored checkpoint of a peer that is intact or has recovered, and continues it with its own log, as after a repair from the archive. So one replica suffices, and a majority may lose any of its live state.
    It accepts only answers from one generation of a store, whose metadata is equal before and after, and no checkpoint before its own, which its log might not reach.
  - A node reports that it has a salvage copy, and `status` then advises no `override` for a shard that it lacks.
- **Rejected.** Searching for the subset of a peer's rows that matches the checksum: with 32 bits a row, a wrong subset would match.
- **Test.** `TestRowsOfAnEarlierPeerAreMergedWithoutTheRemovedOnes`, `TestSalvageCopyListsItsDeletedKeys`, `TestDiscardedMajorityContinuesFromAPeersCheckpoint`, `TestNoOverrideIsAdvisedWhilePeersSalvageTheirReplicas`.
  The tester's script passed 3 of 3 runs, within 7 s. With one node stopped early and the live state of the two others overwritten, 3 of 3 runs recovered within 9 s and kept every acknowledged write.
  `TestRandomDamageToLiveStateIsRepairedExactlyOrRefused` with 300 seeds recovered 276 instead of the earlier 251, with no wrong state.
  The tester's rounds of random damage on real processes gave no wrong answer. Without an archive, round 14 left a shard without a leader, because no replica had an exact merge.
- **Cost.** None outside a salvage. A download holds the shard's live state in memory.
- **What remains** is part of [live-state-damaged-on-every-replica](live-state-damaged-on-every-replica.md): a compaction drops tombstones, so no replica may have an exact merge. A replica that lags behind the others' checkpoints cannot supply them.
