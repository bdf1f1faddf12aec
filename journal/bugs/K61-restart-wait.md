# K61: two documents disagreed on the restart wait of a cell of five

**Found by.** A model reading the docs.

**How it showed.** docs/operations.md said that five nodes remove the wait; docs/replication.md that two restarts stop them.

**Cause.** The sizing table described the first release.

**Fix.** The table says what the tests show: one restart beside a dead node is served, and the second stops the cell.

**Cost.** None.

**Tests.** `TestCellOfFiveServesWithOneNodeDownAndOneRestarted`, `TestCellOfFiveAwaitsFifthNodeAfterPowerLoss`.
