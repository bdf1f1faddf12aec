# studio4-2: a chargeback took nothing from a moved player

- **Found by** a tester, a model, who followed the recipe on real processes.
- **Symptom.** `get_receipt` and `receipt_redeemed` named the old ID. The reversal under it got `player_moved`, which the recipe hid.
- **Cause.** The receipt's shard has the ID at the redemption.
- **Fix.** The node follows that ID's moves before it answers, and the recipe follows `player_moved`. If a shard does not answer, the last known ID is named, so a partition does not fail the read.
- **Rejected.** Updating the receipts at a move needs an index of each player's receipts, which existing ones lack.
- **Test.** `TestReceiptNamesTheCurrentID`.
- **Cost.** One more read for each such answer, and one for each move.
