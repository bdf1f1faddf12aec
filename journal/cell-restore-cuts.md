# The cuts of a cell's restore, and a moving shard

## Problem

Protected cells were refused ([restore4-1](bugs/restore4-1-two-cells-refused.md), [restore4-4](bugs/restore4-4-cell-lost-during-move.md)), and a region lost 3 s of archived writes ([restore4-11](bugs/restore4-11-archived-writes-discarded.md)).
The cuts came from a tolerance in time, and the gate from the topology. Each stood in for a fact that the shards have.

## The cuts

| Option | Result |
| --- | --- |
| Ends within 200 ms share a cut | One replay, but it discards entries that a survivor has applied |
| Each shard's own end, and a dependent shard goes back to the other's time | Discards writes between that time and the first dependent entry, and needs a replay for each step of a cascade |
| Dependencies in each entry | Changes the log, and does not help a world of version 4 |
| **Trace the channels during the replay** | Chosen |

A replay records, after the earliest end of the lost shards, each change of a shard's counts of sent, acknowledged and applied messages with the others. Two traces show the first entry that depends on an omitted one, so the cascade runs in memory.
The result is the greatest closed cut: if a survivor depends on more, no restore exists. An earlier entry of this journal had rejected that for needing a replay per step, which was a wrong guess. It needs two, or more only where a cut precedes a checkpoint.

The second replay could start from the earliest end instead of the checkpoint. That needs a copy of the state there, and was not built: a restore under load takes up to twice the replay's time.

## A moving shard

| Question | Rule from cluster version 5 |
| --- | --- |
| Which messages pass no standby? | Those between two shards whose placement and voters are all in the sending node's cell, by that node's replicas |
| Which standby takes a message? | That of the sending node's cell. Its watermark includes the sending shard |
| Which standbys get the log? | Those of the placement and of every cell with a voter. In joint consensus either cell's loss takes the shard, and with two cells each has the other's standby |
| What if the source has no other shard? | A cell without shards has candidates while a move lasts, if no other cell has |

The destination's standby needs the shard's log from the archive's end. If the archive is down and the leader no longer has that in memory, it cannot start. A first test lost the destination just after such a move, and was refused while `status` still said "protected".
It now reports no protection until that standby has the log.

## Checks

Sweeps of 300, 240 and, with the last faults, 160 seeds of `TestLostCellsAreRestored` passed, with drops and trades in the checked history. An earlier sweep had one refusal in 400, from a learner of a lost shard in a surviving cell.
