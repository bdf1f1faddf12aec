# Deleted replicas, and shards between two cells

**Problem.** Testers, who are models, scripted ten schedules within the fault model that lost acknowledged writes or a whole shard. They had two causes. A voter whose node reported no replica counted as a lost disk,
although it may have left the shard. And the topology's placement stood in for the shard's membership. Random faults had missed them: they had no departing nodes, and damaged a disk only while every node was healthy.
docs/membership.md has the rules that were chosen.

## The model first

`recoverymodel` has terms and uncommitted entries, but two membership changes at most. `deletionmodel` drops terms, and has up to ten changes, deletions, topologies and one faulty disk in each cell.
Under the rules of version 4 it finds every reported schedule, the longest after 1.2M states. Its first version missed the quorum of two cells, because no check had both a demotion and two faults during a move.

## Telling a deleted replica from a lost one

N replaces X in {A, X, C}, and C lags.

| Option | Result |
| --- | --- |
| Believe a loss once a majority of the placement has reported (version 4) | A's old disk and C are that majority |
| Await the whole placement | The shard has moved, and is placed back |
| A marker that says "I found my disk empty" | Safe (18.5M states), but a disk that is older than its replica needs an operator |
| Tombstones alone | X is emptied and counts as ready. A's old disk and C then elect a leader |
| Refresh them from any settled leader | An emptied voter stores a deposed leader's configuration |
| An unsynced tombstone, or one dropped on rejoining | The first loss again |
| **Synced tombstones, refreshed by ReadIndex after every start, as part of readiness** | Chosen |

A replica is also not ready beside another member on its node: otherwise an earlier disk returns during its repair, and the next fault stops the shard.

The prototype reported an unconfirmed shard as a replica that is not ready, so one stopped cell failed `/readyz` on every restarted node of its region. It is now a field that only `status` judges.
The prototype also asked every node of the region about every shard, and flushed once per tombstone. A node now asks the placement, after 0.6 s one more cell per round, and writes the answers of a tick together.

## Overrides

| The override awaits | Result |
| --- | --- |
| A majority of the placement (version 4) | X is removed, A emptied and N down: it discards N's writes |
| The whole placement | The same, with a move pending |
| Every node of the region | Safe, but a large region always has a node down |
| **Every node of the cells with a known member, and a majority of each other cell** | Chosen. Safe in the model (17.3M states) |

The price is that a successor must run before the override. The survivor cannot tell one that has never started from one that has taken over and is down.

## Moves

| Option | Result |
| --- | --- |
| Fill a vacancy from the placement (version 4) | {A, B, D} commits on one disk of each cell |
| Report an emptied source node as not ready, and no more | Rejected on paper: a stalled move would leave the source cell unrepairable for hours |
| Let a node create its replica from the confirmed answer | Rejected on paper: a substituting leader cannot confirm a read, and needs that replica most |
| **Keep the voters in one cell, and let the leader invite that cell's nodes** | Chosen |

A shard that has stopped for lack of a second voter used to take one from the destination. It now moves to a majority of the destination. The first version of that never ended: the leaving leader
transferred its leadership to a node that cannot substitute a removed voter, and won again, 100 times in 30 s. A substituting leader now ends the joint consensus itself.

## Checked

| Model | Check | States |
| --- | --- | --- |
| Deletions | Replacement with a demotion and a removal, two faults | 27.9M |
| | The same across the upgrade | 26.1M |
| | Replacement and return, three faults | 19.7M |
| | Replacement and move | 17.3M |
| | Cell of five with two replaced nodes | 4.2M |
| | Move with three faults; with a demotion and one fault in each cell | 3.7M; 3.0M |
| Quarantine | Joint consensus of two cells, with an old disk in each that forgets votes | 0.5M |
| | The same with forgotten entries, from two voters and to two | 34.8M; 37.4M |

Forgetting both votes and entries in the last check exceeded 7 GB. `TestRandomFaultsDuringMovesAndReplacements` failed 2 of its first 8 seeds before, and passes 1,200.
Neither model has the aftermath of an override or a restore, for which configurations are ordered by life, term and index.

## Version 4

A world of version 4 gets the changes to the voters and the override at once. Tombstones, their queries and invitations wait for finalization, whose first answers write the missing tombstones.
A node that started before it keeps the earlier conditions until its next start, because it may hold reports from then.
