# U104: no history with drops or trades was checked across a cell's restore

**Found by** a model reading the journal.

**Cause.** The checker did not model renewed serials and secrets or skipped offer versions, so half of the seeds omitted drops and trades, and the others had only an audit. No seed lost a cell during a move.

**Fix.** A history records each restore, and the checker allows those changes only across one. Every seed has all requests, also after the restore. A third of the losses interrupt a move, and the simulator plans it with the command's own functions.
An isolated region's lost cell is also cut off from its standby, so that [a missing gate within a region](../standbys.md#checks) shows.

This found two refusals of protected cells, described under [restore4-4](restore4-4-cell-lost-during-move.md) and [joint-1](joint-1-joint-consensus-with-larger-cell.md).

**Test.** `TestLostCellsAreRestored`.
