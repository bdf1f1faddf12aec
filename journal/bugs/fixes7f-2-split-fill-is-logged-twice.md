# fixes7f-2: one fill was logged twice

- **Found by** a tester, a model, with a recorded check.
- **Symptom.** A debtor with a full inventory got two `filled` entries, each with the whole `fill`. Balances were right.
- **Cause.** A regression of the fix for market4-4, which credits the repayment by itself, with the same cause.
- **Fix.** Only the last entry has `fill`.
- **Test.** `TestFillThatRepaysADebtBesideAFullInventoryIsLoggedOnce`.
