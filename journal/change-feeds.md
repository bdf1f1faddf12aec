# Change feeds, leaderboards and watches

## Problem

Every node needs every shard's listing changes within a second, in worlds of 15 to 600 nodes, without load on sequencers
and without answers that contradict a client's consistency token.

## Feeds

**Who publishes.** Applied entries are the same on all replicas, so a feed is versioned by Raft index and any node can
continue it. A node serves subscribers from its own log and index. The state machine is read only once, while it is loaded
off the event loop. A first plan to scan it on the loop in steps was dropped for that hook.

**Routes.** Subscribing to each cell directly needs 120,000 connections at 600 nodes. One tree per source region needs
fewer than 3,600, of which 20 cross the WAN. Failover adds a second source instead of switching, because a stalled shard
does not say whether the source or the shard is at fault. It is suppressed while the region is unreachable; otherwise every
node would pull its own snapshots across the link that the backlog needs at the heal.

**Wake-ups.** A node flushes every 25 ms while listings change, and every 100 ms otherwise. In `bench steady --scale 0.005`
sending, receiving and applying were 8% of the nodes' CPU samples, about 0.1 core in the world, without their share of the
scheduler.

**Applying at a cut.** The first design applied each shard's changes on arrival. A token has one timestamp per region, so a
result's token was then ahead of the region's slowest shard. The client's next search would wait for it, and during a
partition would leave most of the frozen region out, instead of marking it unreachable. Now a region's shards advance
together, and one that is 400 ms behind is left to catch up alone. This adds up to one idle interval to the lag.

The seeded simulation found a hole in that: a snapshot carried its shard's own watermark, which can be beyond the cut, so
a node that restarted during a partition would never apply it. Snapshots now carry at most the source's cut.

**How long a token waits.** A wait adapted to each shard's recent rate would give up sooner on a failed shard. It was
rejected because a burst of writes followed by a search, the commonest use, looks exactly like a stall. The wait is a fixed
400 ms at most, so while a shard fails over, a search with a fresh token for its region can take that long.

## Leaderboards

Scanning every balance each second costs too much, and a heap cannot lower a score. A shard tracks exactly the players above
a threshold, 300 to 2,000 of them, and rescans in short steps only when too many have fallen below it. The threshold includes
the account, because seeded worlds give everybody the same balance. Sending each shard's top 100 to every node would grow
with nodes times shards, so a shard omits entries below its region's 200th. If more than half of a region's leaders fall at
once, the ranking is therefore inexact for one more round.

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
