# restore4-4: a cell that was lost during a shard's move could not be restored

**Found by** a tester, a model: the source cell failed while a shard was being copied, and the restore refused although `status` had reported protection.

**Cause.** The gate took the topology's placement for the shard's location. For the whole move, messages between the shard and its destination passed no standby, and the shard's own standby was in the cell that it ran in.

**Fix.** From cluster version 5 [the gate follows the voters](../cell-restore-cuts.md#a-moving-shard). The new cuts alone made the script pass, because another region had the last entries; an isolated or single region still failed.

The simulator then found a second refusal: a surviving cell's learner of a lost shard reported its channels as a survivor's. The verification now ignores those.

**Tests.** `TestCellIsRestoredAfterItsLossDuringAMove` loses either cell in three phases of a move; 5 of its 12 cases are refused without the fix. `TestMoveIsUnprotectedUntilTheDestinationsStandbyHasTheShardsLog`.

**Cost.** During a move, the shard's log goes to one more standby, and its messages within a cell take one more hop. Each node with standbys reads its cell's memberships every 100 ms.
