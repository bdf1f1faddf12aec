# fixes13c-4: a cell that was down needed the previous location beyond the retention

- **Found by** a tester, a model, on real processes.
- **How it showed.** After that location's deletion, neither the region nor the world could be restored.
- **Cause.** No leader uploaded the shard's checkpoint to the new location, and nothing showed the dependency.
- **Fix.** `enable` copies the world's last cut, and `status` and `archive show` name the location while it is needed. See [the decision](../archive-location-change.md).
- **Test.** `TestCopiedCutKeepsTheRecordOfThePreviousLocation`, `TestRestoredCellGetsItsHistoryAfterAChangeOfTheLocation`.
- **Cost.** While a record exists, `enable` watches the uploads for up to 8 s. With a cell down it copies every shard's checkpoint, history and later log. Each node makes one listing per 30 s.
