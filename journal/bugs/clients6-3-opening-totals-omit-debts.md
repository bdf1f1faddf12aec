# clients6-3: an export's opening totals omitted debts

- **Found by** a tester, a model, on real processes.
- **Symptom.** After a debt's entry was pruned, an export added up to a debt of -200, where the audit had 300.
- **Cause.** The totals of the ledger's segments had no debts.
- **Fix.** From cluster version 5, a segment stores each asset's debts as it closes, and `OpeningTotals` has `debt`. A running sum was rejected: it needs a start value at the upgrade, and the open segment may be empty then. Deriving it for each export would read all retained entries first. Cost: one scan of the shard's assets for each segment. **Still open** while the last pruned segment is from before the finalization, so for one retention at most: those segments stored no debts.
- **Test.** `TestPrunedTotalsHaveTheDebts`, with an expected failure for version 4.
