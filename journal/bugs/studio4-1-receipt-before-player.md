# studio4-1: a receipt that preceded its player was never paid

- **Found by** a tester, a model, on real processes.
- **Symptom.** Every delivery got the first one's `player_not_found`, also after the player was created.
- **Cause.** That code was a recorded rejection under the receipt's permanent key.
- **Fix.** From version 5 it is an error for `redeem_receipt`, and leaves the key unused. A key that an earlier version has consumed stays so; another key redeems that receipt once.
- **Test.** `TestReceiptThatPrecedesItsPlayerKeepsItsKey`.
