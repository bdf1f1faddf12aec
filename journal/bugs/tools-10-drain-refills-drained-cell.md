# tools-10: a second `drain-cell` refilled the first cell

**Found by.** A model testing the operator's tools.

**How it showed.** After two drains the first cell had 9 of 18 shards (`tools-10.py`).

**Cause.** A drain chose the emptiest cell, and a drained cell looked like a new one.

**Fix.** The topology marks a drained cell, and a drain avoids it while there is another. `rebalance` still fills it. Avoiding all empty cells would keep a new cell from taking over an old one.

**Cost.** A field of the topology, from cluster version 3.

**Tests.** `TestDrainRefillsADrainedCellOnlyIfThereIsNoOther`.
