# studio4-5: a stream with `after_versions` skipped an erased player's entries

- **Found by** a tester, a model, on real processes.
- **Symptom.** Only empty batches, so a copy kept the inventory and never learned of the erasure.
- **Cause.** The backfill reads the player's chain, which answers `player_erased`, and it discarded that error.
- **Fix.** Its reads have a field that only nodes may set, with which the shard reads the chain. If the leader is an earlier binary, the stream ends with `cursor_expired` instead of skipping.
- **Test.** `TestMovedAndErasedPlayersDoNotEndAStream`, which had expected the omission.
