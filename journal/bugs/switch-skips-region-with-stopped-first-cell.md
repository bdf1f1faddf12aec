# `switch` did not reach a region whose first five nodes were stopped

- **Found by** a model reading the operator's tools. It was reproduced only in a test.
- **Cause.** A control asks five nodes of each region, and took the first five, such as those of a drained cell.
- **Fix.** It asks the cell of the shard that decides, and five other nodes. That cell alone failed when a model testing it stopped the destination of a move.
- **Cost.** Up to five more requests per region.
- **Tests.** `TestRegionDecidesWhileACellOfFiveIsStopped`.
