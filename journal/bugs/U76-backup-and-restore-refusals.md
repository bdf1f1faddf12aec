# U76: `backup`, `audit` and a whole restore refuse in some states of a running world

**Found by** a model reading the documents, and the last case by a tester, a model ([operator6-3](operator6-3-cell-lost-during-add-region.md)). **Open in part.**

| State | Cause | Expected failure |
| --- | --- | --- |
| A cut between cells whose times differ by over 5 minutes | The command [waits](backup-fails-while-cells-times-differ.md) for the slower cell to reach the cut | `TestExportSucceedsWhileCellsTimesDifferByAnHour` |
| A shard has no ready replica | Nothing can supply its state, and a backup without it would not conserve value | None, because no answer would be right |
| A restore of a time at which an added region has not started, while a catalog update is in transit | A new shard needs [a catalog](../added-regions.md#the-catalog) that every other shard has and none has begun to replace. The error names the update, and the times around it can be restored | None |

**Fixed: the other times between `add-region` and the start of its nodes.** The earlier shards had logged the region, of which the archive had no state, so `archive show` failed and a restore refused.
A world that was lost in that period lost every write since `add-region`. The restore now writes a genesis for each added shard without an entry, and says so.
It decides for each shard, because one cell of the region can start before another. A shard that had run, but never uploaded, still fails the check of the channels if another shard has heard of it.
`TestAddRegionCommandAndRestoresAroundIt` restores such a time, and writes in the added region.
