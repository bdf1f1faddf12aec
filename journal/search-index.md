# The search index

## Problem

Each region must search 3M listings at a p99 under 20 ms and up to 40,000 searches a second, while the world changes
about 40,000 listings a second.

All figures are from one 32-core virtual machine that other work loaded heavily (load average 15 to 110), unless they say
otherwise. Compare them only within a row or table. `go test ./internal/search -run xxx -bench .` and
`go test ./internal/derived -run xxx -bench Queries` repeat them.

## Which nodes hold it

The first version kept a full copy on every node. At full load that is 0.12 core (from a profile of one of 18 machines), 5 MB/s and 730 MB
per node, whatever the world's size. On 600 nodes it is 70 cores and 440 GB, for a load that 18 nodes serve with 43 cores.

The options were compared by arithmetic, and only the last was built. Per write of the standard mix, that profile gives about 290 µs
of work in all, of which searches are a tenth, and 0.8 µs on each node that holds the index. A packet costs a small machine about 0.1 ms.

| Option | The busiest of 150 nodes, µs per write | Why not |
| --- | --- | --- |
| A copy on every node | 1.9 + 0.8 = 2.7 | Three quarters of 600 nodes would pay for an index that a few searches a second use |
| Partitioned by shard | Above 2.7 | Every search visits every partition |
| By item type, 3 partitions | About 2.5 | The hottest partition has 40 to 50% of the listings, and the 15% of searches by category visit all three |
| By item type, 6 partitions | About 2.7 | The hottest item type alone has 17%, and the fan-out grows faster than the copy shrinks |
| By category | Not stable | The first category has half of the load, and a catalog update may change categories |
| A full copy on 3 × ⌈√N⌉ nodes of a region | 2.7, plus up to 0.3 for more searches; the other nodes 1.7 | Chosen |

The wrong guess was that the design's partition by item type would make the cost per node independent of the world's size. With Zipf
item types and category searches it gains a tenth, for filtered feeds, merged pages and a second hop. A subset needs none of these, and
pages, tokens and partial results stay those of one index.

The subset does not make the busiest node cheaper. With equal machines and shards an index node is the limit, as every node was before,
and the arithmetic gives about 70% of linear at 150 saturated nodes. What it allows is to give only those nodes more cores. In one run of
`steady` at scale 0.1 on a loaded machine, with 48 nodes in one region, index nodes used 0.40 to 0.43 core and 360 to 390 MiB, and the others
0.31 to 0.35 core and 150 to 170 MiB (one node sampled per cell). Placing fewer shards on index nodes could so gain about a tenth, and was left out.
Cells without shards would reach about 90% on paper, but a node takes its catalog from its replicas, so they were not built.

The square root keeps all nodes of a region of up to 12, where a node's network could not carry the searches of three. At 600 nodes it
gives 165 index nodes. A third of the nodes would be 200, and a fixed number would not grow with the searches.

A relay through unary gRPC costs more than the search, so the Go client computes the index nodes itself, and the `relayed` flag takes
it away from one that is still loading. A refusal would have done that too, but HTTP clients would have seen it.

## Structure

There are two sorted lists (by price, by closing time) per item type, currency and listing type. Each is a two-level B+
tree. A search keeps the best page so far and scans each matching list until it cannot improve, so no heap of iterators is
needed. An entry carries both sort values, so "closing soonest within a price range" either filters the closing list or
scans the price range, whichever its estimate says is shorter.

## What each change gained

| Version | Cold page of the 200,000-listing item | Per change | Bytes per listing |
| --- | --- | --- | --- |
| Compact records, found through each shard's map | 39 to 40 µs | 4.2 to 4.4 µs | 157 |
| The arena location in the entry; all results located before any is read | 12 to 14 µs | 4.4 to 4.9 µs | 181 |
| Leaves of 32 entries instead of 64 (not kept) | 9 to 15 µs | 4.4 to 4.9 µs | 184 |
| Listings stored as encoded protobuf, edits not prefetched | 7 to 10 µs | 3.4 to 4.0 µs | 244 |
| The same, with the edits' binary searches run in lockstep first | 6 to 10 µs | 2.5 to 3.1 µs | 244 |

The last two rows apply 32 changes per call and the others two, so only the last step of that column is a like comparison.

The wrong guess was that the tree would dominate. A profile showed 60% of the search handler in loading 20 results, as
three dependent cache misses each. After that fix the rest was decoding, building and marshaling each result again for
every search. Storing the bytes that the client receives removed all three. The whole handler went from about 53 µs to 21 µs
on a mix with cold pages, and no longer pays for marshaling listings afterwards. The cost is memory, and an encoding per
change on the event loop of each replica.

A cache of whole pages was considered and not built: a hot item's lists change with every batch, and a cold item is rarely
asked for twice.

With 3M listings on one cell, 40,000 searches and 4,000 new listings a second gave a p99 of 4.6, 3.6 and 5.9 ms at a load
average near 30, and 22, 11 and 12 ms in an earlier run at a similar one.

## Many shards, and wide searches

With 240 shards in a region, a batch has one or two changes per shard, and the prefetching above had nothing to overlap. The index now takes a
region's batch in one call, and prefetches the map slots and stored listings too. That needed `flat.Map` instead of the built-in one.

A search without an item filter visits every list. World-wide lists would double the cost of each change. Instead each list keeps its
first and last key beside its header, so that most are skipped unread, and the remaining seeks run in lockstep. Lockstep alone gave
1.5 ms for the unfiltered search, in one run.

Three alternating runs of `BenchmarkFullSizeIndex`, with 3M listings of 5,000 item types in 240 shards, at a load average of 30 to 55:

| | Before | After |
| --- | --- | --- |
| Per change, µs | 3.9, 4.5, 4.3 | 3.1, 2.7, 3.0 |
| No filter, ms | 4.7, 5.0, 5.1 | 0.21, 0.17, 0.17 |
| Only a price range, ms | 10.6, 10.7, 9.2 | 5.6, 7.0, 4.4 |
| The same by closing time, ms | 15.9, 17.6, 14.0 | 4.6, 6.1, 4.8 |
| 20 item types in a price range, µs | 33, 41, 30 | 39, 30, 35 |
| One small item type, µs | 1.8, 1.3, 2.5 | 2.7, 2.7, 3.0 |
| Bytes per listing | 250 | 264 |

With one read-write lock, a writer queued behind a wide search blocks every other search too. Wide searches and writers therefore take a
second, outer lock.
