# Change feeds, leaderboards and watches

## Problem

Every index node ([search-index.md](search-index.md)) needs every shard's listing changes within a second, in worlds of 15 to 600 nodes, without load on sequencers
and without answers that contradict a client's consistency token.

## Feeds

**Who publishes.** Applied entries are the same on all replicas, so a feed is versioned by Raft index and any node can
continue it. A node serves subscribers from its own log and index. The state machine is read only once, while it is loaded
off the event loop. A first plan to scan it on the loop in steps was dropped for that hook.

**Routes.** Subscribing to each cell directly needs 120,000 connections at 600 nodes. One tree per source region over all
nodes needed 3,600, but a collector of the largest region had 80 sources. Trees over the index nodes, with aggregators for groups of
cells, need fewer than 1,300, of which 20 cross the WAN. A node has at most 26, and one without an index at most one.

Failover adds a second source instead of switching, because a stalled shard does not say whether the source or the shard is at fault. It
covers only the stalled shards, and a node whose source is a responsive relay waits 1.5 s. Before, one shard's election made every node
subscribe to the whole region twice. Failover is suppressed while the region is unreachable; otherwise every
node would pull its own snapshots across the link that the backlog needs at the heal.

**Packets.** On 150 one-core machines a packet cost 0.11 ms, acknowledgements included. Cells now flush on a wall-clock grid, and a relay sends
once the cut of the subscribed shards has advanced, because the subscriber could apply nothing sooner. A minimum interval per hop would have
added its delay at each of up to six hops. Idle log entries are on the same grid, every 100 ms. Rarer ones would delay every search with a fresh token.

`go test ./internal/feed -run Traffic -v -entry-size 325` runs the feeds of 600 nodes in virtual time, with 400 shards and 5.2 MB/s of changes. It
counts each node's socket writes and bytes per second, sent and received, at the median, p90 and maximum node:

| Version | Idle writes | Busy writes | Busy MB |
| --- | --- | --- | --- |
| Every node in the trees, fan-out 8, batches every 10 to 25 ms | 349, 383, 2,887 | 1,262, 1,349, 9,212 | 9.1, 23, 28 |
| Index nodes, aggregators, fan-out 4, the grid of 50 ms, 100 ms across the WAN | 10, 150, 250 | 19, 344, 682 | 0.03, 9.9, 20 |

These changes were measured only together.

A small world now also sends across the WAN only every second flush, 50 ms. 100 ms would halve those packets again, but a search that follows a remote purchase waits for the next batch, and counts as a bystander.
The index's own cost would hardly fall: at the full scale a batch of 25 ms already has three groups of 64 changes. Neither interval was timed alone.

Compressing the feeds cost 1.66 µs per write of `launch-day-cell`. Leaving chunks below 8 KiB as they are took the small regions' part from 0.75 to 0.42. A large region still compresses the same changes for each receiver, at 1.0.

**Snapshots.** On real machines, a restarted node's unpaced snapshots raised its round trip, and its peers', to 300 to 600 ms. Pacing alone would
have broken three things:

- A connection's other shards would wait behind a snapshot until their logs had moved on, and need snapshots again. So a snapshot goes in
  parts between the batches, and the source keeps the shard's later changes until it ends.
- A child would take its loading parent for stalled, and fetch the same snapshots across the WAN. So a source passes on when it last received
  a part. That counts as progress only for a shard that needs a snapshot anyway. It is a timestamp, because a flag would circulate between an aggregator and its parent.
- A restarted parent sent snapshots to children that had stayed current through their second source. A subscriber now answers such a part with its cursors.

The price is time. By the rates, 3M listings take at least 16 s to load, and a minute or two at a start of all nodes or after a long cut.
Meanwhile a node relays its queries, or marks the lagging shards' listings as unreachable.

**Applying at a cut.** The first design applied each shard's changes on arrival. A token has one timestamp per region, so a
result's token was then ahead of the region's slowest shard. The client's next search would wait for it, and during a
partition would leave most of the frozen region out, instead of marking it unreachable. Now a region's shards advance
together, and one that is 400 ms behind is left to catch up alone. This adds up to one idle interval to the lag.

The seeded simulation found a hole in that: a snapshot carried its shard's own watermark, which can be beyond the cut, so
a node that restarted during a partition would never apply it. Snapshots now carry at most the source's cut.

**How long a token waits.** A wait adapted to each shard's recent rate would give up sooner on a failed shard. It was
rejected because a burst of writes followed by a search, the commonest use, looks exactly like a stall. The wait is a fixed
400 ms at most, so while a shard fails over, a search with a fresh token for its region can take that long. [A schedule](token-waits.md) replaced that for a while, and failed for that very reason.

In a nearly idle region the wait is that for the slowest shard's next idle entry. A shard skipped a tick within 50 ms of its last
entry; with 10 ms, the p99 of sellers' searches for their new listings at scale 0.003 went from 148 and 141 ms to 135 and 135, on a loaded machine.
Entries on demand would remove the rest, but every leader of the region would have to be asked.

## Leaderboards

Scanning every balance each second costs too much, and a heap cannot lower a score. A shard tracks exactly the players above
a threshold, 300 to 2,000 of them, and rescans in short steps only when too many have fallen below it. The threshold includes
the account, because seeded worlds give everybody the same balance. Sending each shard's top 100 to every node would grow
with nodes times shards, so a shard omits entries below its region's 200th. A node without an index fetches that floor from an index node each second.

The floor made a leaderboard empty, and not stale, when its top 200 spent everything. A region's shards now share 1,600 entries that they send whatever the floor, so up to
16 shards are always exact. In a larger region a summary also names the best entry that it left out. If that one belongs in the merged top 100, the node keeps the previous ranking
and its timestamp until the floor has followed. That cutoff is sent from cluster version 2 on.

A shard reports a balance as a score only if its catalog says that the asset is a currency, so one that received a new currency before the catalog update never ranked it.
It now rescans when an update adds a currency, and publishes no summary meanwhile. Listings that it had encoded with `#ID` get their names when they are read. Publishing them again
was the alternative, but would not repair what a version 1 replica has published.

Leaderboards cost 1.65 µs per write of `launch-day-cell`. A summary now sorts only the candidates near its last floor, sorted parts are merged instead of sorted, and responses share their entries.

Summaries were first published by a timer on each replica. A token would then have made nearly every query wait for the next round, since
no two nodes had the same one. Now each replica publishes at the first entry of each second of log time, and a token names a round.

## Watches

A watch is a long poll instead of a stream, so it works over the batch stream and HTTP with no state to resume.

The first version gave each viewer a goroutine, woken by the index. It kept reads off the sequencer, but the sequencer
suffered anyway: waking 20,000 goroutines per node and scanning their stacks delayed the event loop. Random delays spread
the wake-ups and did not help reliably. Huge-page collapsing was suspected and ruled out by switching it off. Now a viewer is
a record, and one goroutine answers them in rounds with one shared response.

60,000 viewers of one auction with 1,000 bids a second, on one cell, three alternating runs on a loaded 32-core machine
(`go test ./internal/derived -run xxx -bench Queries/viewers -listings 1000`):

| Version | Bid p99, ms | Updates/s | Cores |
| --- | --- | --- | --- |
| A goroutine per viewer, with random delays | 66, 40, 250 | 141,000 to 147,000 | 8.8 to 11.6 |
| Rounds | 27, 25, 14 | 288,000 to 293,000 | 2.5 to 2.6 |
| Six viewers, one earlier run | 18 | 30 | 1.9 |
