# Adding a region

## The problem

The layout, the regions and their shard counts, was in every shard's genesis and never changed. Four things depended on that: hashes over all shards (order books, receipts),
what a drop derives from the layout (buckets, auction IDs), the settings that were broadcast to every shard of the time (catalog, switches, freezes, drops), and slices sized at a node's start.

## When a shard has the region

A message can name a region that its receiver has not logged: a drop's definition lists the regions' shard counts, and an unknown one is malformed.

| Option | Result |
| --- | --- |
| Each segment carries its source's region count, and waits as for a catalog revision | Not built: a new field on the hottest path, and a drop could still give stock to a region that has not started |
| Two topology versions, "pending" and "active" | Not built: the operator must run a second command, and "every new shard has every setting" would be a command's observation, which no log records |
| One exchange of `KindRegionReady` between each earlier and each new shard | Chosen. It follows the sender's settings in the same channel, so counting it proves both facts. It costs two messages per pair of shards, once |

A leader adds the region to its next entry as soon as its node's topology has it. A node whose topology is behind its log does not start a sequencer, because it has no route for the outbox.

## The catalog

It can have 11 MB, so no message carries it to 40 new shards: the command puts it into their genesis. Later revisions are patches, relayed over several channels, and a skipped revision stops a shard.
So the genesis must have at least every revision that any shard had begun before it logged the region, and at most what every shard has, since a new shard relays too. The command waits for both.
Refusing catalog updates until the region serves was the first idea. It is not enough, because a lagging shard can still get a relayed patch too early, and it would block updates for as long as the machines take.

The directories are therefore written after the publication. The world directory keeps the genesis until the last one is complete, so a repeated command gives all replicas the same one.

## What stays where it is

- Books and receipts hash over the regions of `init`. Moving them would need a handover of resting orders, and for receipts it is unsafe.
- An earlier drop excludes the region, exactly as `regions` does. The new shards still get its definition. Without it they could only answer `unavailable`, since the creator says that the drop exists.
  An entry sends at most 512 such messages, because an old world has thousands of drops.
- Frozen players are sent although they can have nothing in escrow there, to keep "every shard has the set" true. That scans each shard's players once.

## Searches while the region is down

A region that has never been loaded made every index incomplete, which takes all searches off the batch path. So a query leaves out the last added region until its feed is loaded or it has served for 2 s.
The first version answered `unavailable` to a token that covers such a region. The test showed why that is wrong: the token of `create_drop` covers every region, and a client's default session keeps it, so that
client could not search at all. Such a query now includes the region, and names it as missing.

## During a drop

`launch-day-add-cell` and `launch-day-add-region` at the default scale, a tenth, on a quiet machine of 32 cores. All four runs were valid, sold 200 of 200 and had no violation.

| | Baseline | Worst bystander p99, ms | Duration |
| --- | --- | --- | --- |
| A second cell takes three of europe's six shards | 45, 46 | 71, 63 | 18 s |
| A sixth region joins at the drop's peak | 45, 45 | 72, 65 | 3.3 s |

**On fewer CPUs they do not reliably keep the limit.** The command and the three new nodes start on the CPUs of the running world, which are on a shared machine. One run each, without a violation:

| Worst bystander p99, ms | No change | A cell | A region |
| --- | --- | --- | --- |
| On 16 CPUs, at 93f4b3c2 | Not run | 223, invalid | 254 |
| A fifth of that load and drop on 8 | 99 | 320, invalid | 393, invalid |
| On 16 CPUs, at 0570bce5 | 274, invalid | 164 | 139 |

The worst second is the drop's first in all runs with a change but the first, and on 16 CPUs that misses without any change too. The generator, in whose process the command runs, lagged in those seconds.
So contention is the likely cause, but these runs do not exclude a cost in the nodes.

One cell with 3M players and 15,000 writes/s had 75 ms while half of its shards moved, against 50. A node that returned after 43 s at 20,000 writes/s cost one second of 85 ms for reads. Both are single runs on 8 CPUs. Neither ran at the full scale.

## Checks

A second added region failed its own validation, and restoring the archive to a time before an addition asked for shards that did not exist then. The test of the command found the first, and reading the second.
A time between the command and the nodes' start still cannot be restored: the new shards' genesis can have a later catalog than the others had.

A node that was paused or cut off during the command answered requests that named the region, and retries of committed writes, with the final `invalid_argument`: for 30 to 80 ms after a pause, and for all of a cut.
Refusing while the node is isolated would miss the pause. The node now compares its layout with the region count of a shard, read after the request arrived, as it does for `unknown_asset`.
It asks its own region, so a cut from the first region does not make a misspelled name `unavailable`. `TestUnknownRegionIsFinalOnlyWithAConfirmedLayout` covers it.
Watches bypassed that check, because only their handler validated the ID; the server now does. That alone was not enough: the index follows the node's layout up to 100 ms later,
and gave watches, searches and leaderboards the final error meanwhile. It now refuses them (`TestRegionThatTheIndexHasYetToFollowIsUnavailable`).

Every seventh seed of the simulator adds a region during its faults, also after an upgrade from version 3. `TestAddRegion` interrupts and repeats the command under checked load.
