# K28: a cell that never started blocked `remove-cell` and `rebalance`

**Found by.** A model reading the list of faults.

**How it showed.** Both commands waited without end.

**Cause.** Every move, and the end of every drain, waited for all nodes of the region.

**Fix.** The wait ignores silent nodes of cells without shards, unless the move goes there. That move fails after a minute and names the remedies. A drain first sends back
the shards that have no voter in the cell yet, so a destination that is lost whole can be removed too.

**Cost.** A `rebalance` that starts over a minute before the new nodes must be repeated.

**Tests.** `TestCellThatNeverStartedIsRemoved`.
