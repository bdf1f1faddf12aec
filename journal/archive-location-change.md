# A change of the archive's location

## Problem

Each location was an archive of its own, and a change began a new chain at each replica's stored checkpoint. A tester showed three consequences (operator12-2, -4, -5):

- A standby uploaded a lost region's entries to the new location, where they continued nothing, and dropped them. Neither location restored the region.
- A leader released its backlog. Neither location had 31 to 35 of 50 times after an outage of 30 s, and 4 to 8 without one.
- A restore with the earlier file omitted all later writes, and exited with 0.

The markers of operator6-2 had covered only a node that missed the change.

## Options

Only the last was built. The others were rejected by reasoning, so they have no numbers.

| Option | Why not |
| --- | --- |
| `enable` refuses while a shard has no leader | A first checkpoint can take hours, and a cell can be lost meanwhile. It also forbids the change when the operator needs it most, and closes no gap |
| Leaders and standbys complete the previous location before they release an entry | The usual reason for a change is that the previous location is gone. The replicas would keep their backlog for good, and the standbys would fill their 512 MiB. The nodes would need its settings: c57a456f refuses an unknown key in `archive.toml` |
| A node copies the new location's early segments to the previous one | The nodes would contact an endpoint that the operator has removed, and the current file would not suffice for a restore |
| The new location records its predecessor, and a restore reads both | Chosen |

## Decision

An object's name determines its meaning, so the union of two locations is an archive.

- `enable` stores the previous settings in the new location, encrypted, before any node has the new file. If the authority's file was deleted or has a new key, it takes them from a node's directory.
- A leader that finds such a record uploads from the start of its backlog. That and a standby's entries continue the predecessor's chain, whether or not the predecessor is available.
- Restores and `archive show` read the union, through any number of changes and keys. A cell's restore copies its checkpoint's inherited chunks, so the nodes need one location.
- Pruning deletes a record once every shard has a later checkpoint that is older than the retention.
- A restore to "latest" refuses at a location with a marker, and if an unreadable predecessor was replaced after the end that it has found.
- `archive disable` leaves the marker too, and a disabled standby keeps its entries. A cell's restore takes no time, so it accepts the world's own disabled archive and says so.

A first plan let a node write a marker that `enable` could not. That races with a return to the location, and contacts the previous endpoint. Now each later `enable` repeats the attempt.

c57a456f ignores the record and the early segments, so no cluster version gates them. Its leaders still release their backlog.

## Cost

One listing when a leader begins a chain, and one per pruning and restore. For the retention after a change, a restore waits up to 10 s for a predecessor that does not answer, and warns.
A cell that is lost before its first checkpoint at the new location has its history copied during its restore.

## What remains

If the previous location was unavailable and the operator never repeats `enable`, a restore with the earlier file cannot know of the change.
A cell that is lost after `enable` and before its first checkpoint at the new location keeps the dependency until it is restored or `enable` is repeated; `status` says so.

## Shards that upload no checkpoint

A second tester showed that a cell that is down (fixes13c-4), or restored and still without history (fixes13c-5), depended on the previous location for good, and that nothing said so.

| Option | Outcome |
| --- | --- |
| A node reads the predecessor for a repair, and copies for a silent shard | The first plan. It ends the dependency without the operator, but breaks the promise that a node contacts only its endpoint. Not built |
| `enable` copies the whole predecessor, and deletes the record | Up to 172,800 segments per shard, and the leaders need the record to upload their backlog. Not built |
| `enable` copies from the world's last cut on, and marks the record with the shards that are down | The copy was kept, but the marker lost data (fixes15a-1, -2) and was removed: a copy is complete only as of its time, so the record now stays until each leader has written a checkpoint. All shards are copied, because a whole restore needs each at the lost cell's last time |

"Its log has not grown" is the wrong test for a shard that is down: a standby uploads its last entries 2 s after the loss. `enable` compares the shards' ends instead.

## One rule for the dependency

Without the marker, a cell that was down kept the previous location named for good (fixes15a-5). The marker had failed because it deleted the record, after which no restore read that location.

| Option | Outcome |
| --- | --- |
| The marker again, written only after a complete copy | It fixes fixes15a-1, but loses the writes of fixes15a-2. Not built |
| `enable` makes the previous location refuse uploads | A bucket has no such switch, and running nodes need it until they have the file. Not built |
| Pruning moves to another node while the first cell is down | It covers only one of the causes. Not built |
| The record stays, and "obsolete" is derived from it | Chosen |

A predecessor is obsolete if every shard that has no copy has a leader's checkpoint before the horizon. That is pruning's rule, which passes no copies. `status`, `archive show`, both restores and `enable` all use `updateDependency`,
which takes its time from the latest upload. A copy is part of the record, names the last timestamp that it has, and is recorded only if no object was lost.
A command that can read the predecessor ignores a copy that a later segment there has outdated.

Nodes cannot make that check, so after a cell has returned with the earlier file and been lost again, only `archive show` names the location. If it is unreadable then, a restore warns instead of refusing ([archive-2](bugs/archive-2-outage-hides-returned-cell.md)).
Such uploads never counted as archived: `status` reported them as lag while the cell ran.

The choice of the predecessors has one rule too: the authority's file and each copy with another key, one per location.

## A model of the rule

That rule lost writes after two changes (fixes18b-1), and revived a deleted location (fixes18b-3). Each earlier change had had a regression too, so a model came before the next.
`TestRandomLocationSchedules` runs the real copy, pruning and restore code on three shards and four directories, with simulated leaders. Cells go down, return with any earlier file, and get the current one;
the location and the retention change; the operator deletes what `archive show` does not name. After each step every shard's chain and the world's cut must be complete, with no refusal and no deleted location named.
`-location-seed-count` sets the number of schedules.

| Rule | Result |
| --- | --- |
| As it was | Four scripted schedules and 1 of 10 random ones failed |
| The latest record of a location counts, a copy gives every predecessor a direct record, and `was_obsolete` is stored | The scripted ones passed, and this seemed complete. 23 of 600 random ones failed, 22 of them with an earlier cut or none |
| Also: a copied shard's later end bounds the horizon, and the first shard's end gives the time | 6 of 700 failed |
| Also: one outdated copy voids all of its record | 0 of 5,000 failed. Chosen |
| Revert, and keep fixes15a-5 | Not needed |

The wrong guess was that a copy concerns its own shard. It has the world's last cut, and a copied cell that runs again moves that cut to a time for which the other shards' logs may be only in a predecessor.
With two copied cells, the cut moves to the end of the one that stayed down.

A tester then revived a deleted location with a standby's late upload (fixes19c-1) and with an added region (fixes19c-2), which the model lacked. It now has a second series with both. After the fixes, 0 of 3,000 schedules of each series failed.

The model has no outages, lost objects, keys or restored cells, and does not check `status`.

## Checked on real processes

Besides the tester's scripts, once each: a change during an outage in which all nodes were killed and restarted restored 72 of 72 times. A region that was lost before the change was restored,
and got its history after the previous location was deleted. A region of c57a456f's nodes was restored after a change by the new command.
