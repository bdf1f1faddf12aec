# studio4-3, studio4-4: the claw-back recipe missed second recipients and repeat exploiters

- **Found by** a tester, a model, on real processes.
- **Symptom.** Its search found only the first recipients. With two mints to one player its compensation failed, and it unfroze that player anyway.
- **Cause.** The search had one hop, the amounts were typed by hand, and each compensation needed one ledger entry.
- **Fix.** One pass over the ledger, in the order of time, computes what each player has of the gold. Bulk jobs freeze, take back and, only after a success, unfreeze.
- **Test.** `TestRecipes`.
