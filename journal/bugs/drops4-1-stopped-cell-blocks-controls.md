# drops4-1: a region whose first cell had stopped could not stop a drop

- **Found by** a tester, a model (`stopped_cell_blocks_controls.py`).
- **Symptom.** `drop cancel` and `switch trading off` ended with `unknown`, and the running cell kept selling.
- **Cause.** Every change of phase went to the region's control shard, and the command line tried only account 0 of each region.
- **Fix.** From version 5 a shard that has a drop probes its control shard, and decides by itself while that is stalled. The command line and the console send under one player of each cell, and repeat a control in every cell of an unconfirmed region. A read asks a shard of each cell.
- **Tried first.** Always deciding on the operator's shard is simpler. It failed `TestRandomControlsAndFaultsKeepDropInvariants` in 2 of 96 seeds: a read missed a control in force on a shard that it does not ask, and asking all grows with the world.
- **Left.** An API control in the 2.5 s before a stall is noticed stays `pending`. One with a new key then succeeds.
- **Tests.** `TestAnyShardStopsADropWithoutTheFirstShardOfItsRegion`, `TestAnotherCellDecidesWhileTheFirstIsStopped`, `TestGetDropNoticesAControlOfAnyCell`.
- **Cost.** One more probed shard for each shard, and a read of each cell. One for each refresh of each drop made eight times the calls on 600 nodes, so [all drops share it](../large-worlds.md#reads-of-drops-that-asked-every-cell).
