# fixes15a-1: `enable` copied an unreadable checkpoint, and marked its shard as copied

- **Found by** a tester, a model, on real processes.
- **How it showed.** One retention after a change of the location, a lost region with a damaged chunk could not be restored, although the previous location had an intact earlier checkpoint.
- **Cause.** The copy skipped every lost object, and its marker let pruning delete the record of the previous location.
- **Fix.** The marker is gone, and `enable` warns of an object that it cannot copy. See [the decision](../archive-location-change.md).
- **Test.** `TestCopyReportsALostChunk`, `TestCopiedCutKeepsTheRecordOfThePreviousLocation`.
- **Cost.** [fixes15a-5](fixes15a-5-down-cell-keeps-record.md).
