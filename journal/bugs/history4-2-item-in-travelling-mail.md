# history4-2: an item in a travelling mail had the wrong location

- **Found by** a tester, a model, on real processes.
- **Symptom.** No `reference_id`, and on the way back the recipient as its player.
- **Cause.** Every last entry of the kind `sent` counted as a transfer.
- **Fix.** One with a reference is a mail, and the location has only that.
- **Test.** `TestItemInTravellingMailIsLocatedByTheMail`.
