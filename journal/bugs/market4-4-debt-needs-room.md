# market4-4: a mint did not forgive a debt if the inventory was full

- **Found by** a tester, a model, on real processes.
- **Symptom.** The mint became claimable, the debt stayed, and the claim got `inventory_full`. A debt above the balance limit could not be minted at all.
- **Cause.** Every credit passed the inventory's limits before it repaid.
- **Fix.** From version 5 the part that repays is exempt: in `Move`, in the check of a mint, and in both forms of a claim. A credit that does not fit whole has two ledger entries.
- **Test.** `TestRepaymentNeedsNoRoomInTheInventory`.
