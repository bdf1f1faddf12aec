# Partitions of the search index

## Problem

Every other node held the whole index, so a region of 240 nodes applied each change 48 times. On 18 machines at twice the full load, europe's three index nodes had over 5 busy cores while its other three had 2.
Once an index lagged, each search left its batch for a goroutine and a relay of its own, which took 24% of the CPU and made it lag more.

## Options

A fifth of the searches names no single item type, and [costs two thirds](search-index.md#lazy-removal) of all searching.

| Option | Why not |
| --- | --- |
| Only partitions, with three copies each, and wide searches merged from all | Each partition reads a page for every wide search, so its nodes are as busy with them as three whole copies would be, and the region pays P times. It also needs merged tokens, and a rule for a missing partition |
| Every node stores all changes, and sorts only its partition | Storing and the feed are over a third of a change, on every node |
| A constant number of whole copies | All searches and their 2.3 KB responses stay on three nodes |
| **Some whole copies, and one copy of each partition on the other nodes** | Chosen; [their number](#the-number-of-whole-copies) was first three to five |

They were compared by arithmetic, and only the last was built. The whole copies collect and receive the feeds anyway. They are also the further copies of a hot item type, and the substitute for a partition that is down or loading, so a partition needs no replica.
One node answers each search, so the token's rules did not change. A partition has no trees for the world.

The price is that a whole copy still applies every change on one writer. At 1.4 to 1.9 µs per change that ends at 500,000 to 700,000 changes/s, or 2M to 2.6M writes/s of `launch-day`, with no time left for searches. This is from the benchmark; no world was run at that rate.
A backlog has since been [divided between processors](search-index.md#several-processors-for-a-backlog).

## Decisions

| Question | Choice | Rejected |
| --- | --- | --- |
| The partition of an item type | A jump consistent hash of its name | The ID, which clients do not know. An index node whose catalog lacks an ID sends its listings to every partition |
| Filtering | At the source, per subscriber. A removal names its item type, in bytes that version 3 ignores | Filtering a node's only mirror: a filtered shard could then be served as a whole one |
| A change of the partition | A second copy loads from nothing while the old one serves | Narrowing in place, which saves a load but does not cover a cell's removal. A copy's item types never change, so its watermarks cannot cover what it lacks |
| Hot item types | Each client sends a partition at most twice a node's mean share | A list of hot types in the topology, which somebody would have to maintain |

`partition_test.go` has the three schedules that break a naive design: a quiet partition, partitions at different timestamps, and a new copy before its snapshot.

With so few index nodes, stopping three could cut a region's feed off from the others, which an existing test showed. So routes across the WAN now fall back on the cells too.

## The number of whole copies

On 30 machines, europe's three whole copies of twelve nodes [saturated first](time-breakdown.md). The model below is in µs per write of the world, for a region with 45% of `launch-day`'s players.
A whole copy's changes cost 0.8, and each partition's feed costs its source 0.08. The searches that need a whole copy cost 3.1, and the others 5.4 plus 0.4 for the partitions' changes.
That is the benchmark's cost of each kind plus an estimated 20 µs per search for sending it, and 3 µs per change as in that run's profile.

| The index's work on the busiest node, by arithmetic | 6 nodes | 12 | 24 | 120 |
| --- | --- | --- | --- | --- |
| Three to five whole copies | 1.92 | 2.07 | 1.72 | 1.80 |
| Only whole copies | 2.22 | 1.51 | 1.15 | 0.87 |
| The optimum, and its whole copies | 1.92; 3 | 1.30; 7 | 1.00; 18 | 0.83; 113 |
| **Every other node, up to 12 copies and 12 partitions** | 1.92 | 1.40 | 1.14 | 1.14 |

Beyond twelve copies the changes are 70% of the work, which no further copy lessens, and each adds five connections and its memory. Sixteen would give 1.05.
With the tree's usual shape the collectors of 600 nodes had up to 36 connections, so the later copies subscribe to the two nodes after them.

The client had moved searches toward the busiest nodes in three ways:

| Cause | Change |
| --- | --- |
| One relayed response took all searches from a partition for a second | It must relay a fifth of them |
| With the index nodes suspected, a partition got their searches, relayed them, and was suspected for that | Only the relay of its own search counts |
| A hot item type's excess ignored the index nodes' load, and a slow machine kept its share | Two random choices, compared by latency. Outstanding requests would have counted the waiting watches |

`one-cell` with four cells, 4,000 writes/s and 58,000 reads/s, nine tenths of them searches. One run of each build, on 8 cores each of a loaded machine, without a violation:

| Cores | Three whole copies | Six |
| --- | --- | --- |
| The busiest node; the least busy | 0.41; 0.18 | 0.30; 0.21 |
| The busiest, while one index node is stopped for 60 ms of every 100 | 0.46 | 0.31 |

In the second row the generator lagged, so those runs are invalid and their latencies show nothing: the searches' p99 was 118 and 172 ms, against 58 and 49 in the first. No run on real machines has followed.

### Beyond 24 nodes

Every 16th further node is now a whole copy too, so the capacity for searches grows. At 600 nodes that is 28 more copies, and 856 feed connections instead of under 720.

Merging wide searches from partitions was measured this time, with `BenchmarkLaunchDayMix` on a third and a twelfth of the listings and item types. One run, at the same time on a loaded machine; µs per search on one node:

| | Whole | A third | A twelfth |
| --- | --- | --- | --- |
| Everything; a category; one word | 17; 39; 37 | 19; 45; 41 | 22; 54; 41 |
| Two words | 94 | 43 | 19 |

A page costs the same however little the index has, so P partitions pay nearly P times, and send P pages. By the 30 machines' profile, three rows of three partitions with three whole copies would raise europe's
CPU by 4% and take 7% from its busiest node. It was not built.

**What stands in the way** is therefore still that a whole copy applies every change: about one core per million writes a second, on up to four. A region of three nodes cannot avoid that. Larger ones could, from about
5M writes/s on, with slices by source cell, whose feeds need no filter and whose pages can be short. Price histories, leaderboards, watches and the partitions' feeds would all have to merge them.

## Overload

At 750,000 writes/s the whole copies got three quarters of their searches through relays, because clients avoided nodes that had declared themselves slow.

| What sustained it | Change |
| --- | --- |
| A relay went to the next index node after 50 ms, so a slow region executed each search three times | Only a peer without any response is bypassed, and one call per 50 ms probes for a faster one |
| Cancelled calls were still executed, and nothing admitted relayed searches | They are refused after 100 ms without a slot, and direct ones after 500 |
| A batch that every peer had declined was repeated search by search, without slots | The batch takes each fallback together |
| With few free processors the slots were never all taken, so searches queued in Go's scheduler, ahead of the event loop | A slot's holder yields after every 2 ms of searching, unless others wait for a slot already |

`one-cell` with two cells of one-core nodes and 400,000 listings, whose 8,000 searches a second, nine tenths of them by name or category, rise ninefold for 6 s. No run had a violation.
The builds also differ in other work, and the host withheld up to 4 of 32 cores during some runs of the first two columns.

| | Before, two runs | The first three changes, three runs | With a yield always, two runs | As chosen, one run |
| --- | --- | --- | --- | --- |
| Reads a second during the surge | 55,000; 22,000 | 19,000 to 21,000 | 58,000; 63,000 | 56,000 |
| Writes' p99 in its seconds, ms | 490 to 680; infinite | Infinite | 78 to 127 | 76 to 430 |
| Reads' p99 is below 200 ms again | After 1 s; not within 7 | After 6 s or more | After 1 s | After 1 s |

Yielding always protects the writes better, but starves searches during [a catch-up](search-index.md#a-catch-up).

**The wrong guess** was that a timeout on the slots bounds the queue. It bounds nothing while the queue is elsewhere, and the first three changes alone left whole cells without an event loop for seconds.

## Lag

A search that waits or is relayed now stays in its batch, and one function decides for a batch and for a lone query.
At most three quarters of the processors run searches, because the event loop had waited up to 86 ms behind them.

## Faults

`one-cell` with two cells and 15,000 writes/s, on 8 shared cores with loopback links. One run each, both checked without a violation:

| Faults | Search p99 of the run, ms | Worst second of reads, ms |
| --- | --- | --- |
| An index node and then a partition's node are killed and restarted, and a third cell is added | 43 | 72, during the addition |
| The same two nodes are paused for 5 s and 4 s | 35 | Under 56 |

Not measured: several regions with partitions under load, and the CPU of a region against the previous rule.

## The size of a response

A search's response has 2.3 KB. About a third of that repeats an item type's name and a currency, which a client could restore. That was not built. Writing to clients' sockets was 2.2% of the profile of europe's index nodes on 30 machines,
and sending responses with TLS 5.7% in the run above. A third of that is at most 2%, and both sides would have to parse each listing, which the node now only copies, for 1%. The tunnels' CPU is outside both profiles, so on such machines the gain may be larger.
