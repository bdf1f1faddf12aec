# `switch` did not reach a region whose first five nodes were stopped

- **Found by** a model reading the operator's tools. It was reproduced only in a test.
- **Cause.** A control asks five nodes of each region, and took the first five, such as those of a drained cell.
- **Fix.** It starts with the cell of the shard that decides.
- **Cost.** None.
- **Test.** `TestRegionDecidesWhileItsFirstCellOfFiveIsStopped`.
