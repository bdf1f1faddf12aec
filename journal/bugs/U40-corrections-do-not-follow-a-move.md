# U40, console5-10: compensations and reversals did not follow a move

- **Found by** a review of the documents, and a tester, a model, in the console.
- **Symptom.** Under the new ID, `compensate` got `entry_not_found` and `reverse_drop_sale` got `sale_not_found`. `drop reverse` left a moved buyer out.
- **Cause.** The entry, its corrections and the sale are on the earlier ID's shard.
- **Fix.** From version 5 they are part of [the one lookup](../keys-of-moved-players.md). The current shard records the correction, and tells the sale's shard of a reversal. `drop reverse` follows `player_moved`.
- **What remains.** A buyer who has passed the copy on or is erased has no copy to take back, and is reported. A pruned entry cannot be shown to be the player's, so it gets `entry_not_found`.
- **Tests.** `TestCompensationFollowsMoves`, `TestReversalOfADropSaleFollowsMoves`, `TestReversalFollowsAMovedBuyerAndNamesAnErasedOne`.
