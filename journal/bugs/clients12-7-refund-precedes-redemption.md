# clients12-7: the chargeback recipe lost a refund that preceded its redemption

- **Found by** a tester, a model. The recipe printed `invalid_argument`, and the later redemption granted the refunded gems.
- **Cause.** It read the player from the receipt, and an unredeemed one has none.
- **Fix.** It sends the reversal for any existing player, and follows `receipt_redeemed` as it followed `player_moved`. That also covers a redemption between a read and the reversal.
- **Test.** `TestRecipes` runs both orders.
