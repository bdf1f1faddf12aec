# fixes15a-2: the marker of a copy outlived the cell's return

- **Found by** a tester, a model, on real processes.
- **How it showed.** A region missed the change, returned, archived 20 writes at the previous location and was lost. One retention later a whole restore had 1 of 21 gold.
- **Cause.** Pruning trusted the marker, which was true only as of the copy.
- **Fix.** The marker is gone. A copy also advances the record's time past all copied objects, so only a checkpoint that a leader writes at the new location ends the dependency. See [the decision](../archive-location-change.md).
- **Test.** `TestCopiedCutKeepsTheRecordOfThePreviousLocation`.
- **Cost.** [fixes15a-5](fixes15a-5-down-cell-keeps-record.md).
