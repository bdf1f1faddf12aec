# U76: `backup`, `audit` and a whole restore refuse in some states of a running world

**Found by** a model reading the documents, and the last case by a tester, a model ([operator6-3](operator6-3-cell-lost-during-add-region.md)). **Open.** No fix was tried.

| State | Cause | Expected failure |
| --- | --- | --- |
| A cut between cells whose times differ by over 5 minutes | The command [waits](backup-fails-while-cells-times-differ.md) for the slower cell to reach the cut | `TestExportSucceedsWhileCellsTimesDifferByAnHour` |
| A shard has no ready replica | Nothing can supply its state, and a backup without it would not conserve value | None, because no answer would be right |
| A restore of a time between `add-region` and the start of its nodes | The other shards have logged the region, which has no state yet. `archive show` fails meanwhile too, with "the archive has no state of shard" | In `TestAddRegionCommandAndRestoresAroundIt` |
