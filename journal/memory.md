# Memory per player

**Problem.** 40M players on three replicas took 106 GiB, so the whole world could not share a 125 GiB machine with its load
generator. A player with 20 stacks was 491 bytes of heap: about 335 for stacks, 128 for the row and 27 for the index.

| Change | Bytes saved |
| --- | --- |
| A stack is 8 bytes instead of 16. A quantity of 2^31 or more is a handle to a slab, at 9 bytes and one more cache miss | About 160 |
| The row is 64 bytes. Eight vectors that only the market and overflowing inventories use moved to an extension of 64 bytes, allocated on first use | 64, for a player without one |

`go test ./internal/economy -run '^$' -bench 'PlayerSize|Load'` measured the two together, 491 to 267 bytes; the split is from the
layouts. No operation's cost depends on the inventory's size any more than before. Building each inventory in one allocation,
instead of inserting stack by stack, together with the smaller records took a load from 1,630 to 920 ns per player (one run each).

Not built:

- Entries of 12 bytes with the whole quantity: simpler, but about 350 bytes per player.
- Index slots without the key: 13 bytes less, and a lookup of an absent key could touch a row.
- Inactive players in the store only. Their first request would wait for the disk, and a drop brings 400,000 of them at once.

## Stacks in their stored encoding

We had rejected variable-length entries, because each change would decode and rewrite a block. But a checkpoint and `packed_stacks` use the same two varints per stack, so keeping that encoding in memory
turns both into copies. `flat.PackedMap` has blocks of at most 192 bytes, and a large inventory's blocks continue each other's differences, so a page of 1,000 stacks is about 25 copies.
A change of equal length is written in place.

`BenchmarkPlayerSize` fell from 267 to 197 bytes per player, which is 3.8 GiB in `launch-day-cell`. A compact form for idle players only would have needed an expansion on first use, for 288,000 of them in a drop's first second. The price is the lookup:
decoding half a block is about 0.6 µs per write in `one-cell`, over three replicas.

## What grows under load

Heap profiles of one node, 4 minutes apart, in `steady` at 4,500 writes/s:

| Part | Bound |
| --- | --- |
| Idempotency keys | One minute, or 2^20 keys per shard. Flat |
| Ledger pages, closed listings, Raft log | Until the next checkpoint, at most 10 s. Flat |
| Outbox | Until acknowledged. Flat |
| Change feeds | Twice their retention. They were still filling |
| The latest bids and sales of open listings | 16 events of 56 bytes per listing. They grew by 8 bytes per write |
| Player extensions | One per player who has used the market; never freed |

Containers reuse freed blocks but never shrink, so a shard keeps its peak until it is loaded again.

## The whole world on one machine

`drop --scale 1` on an otherwise idle 32-vCPU machine with 125 GiB, at commit 82c178b: 40M players, 3M listings and 150,000 writes/s.
Seeding took 118 s and the check 53 s. The machine used at most 86 GiB, during the check, and 41 GiB of disk. After the first run all
15 nodes restarted together, and were ready in 12 s; europe's hold 16M players. One run each, in this order:

| Reads/s | Baseline p99 | Worst bystander p99 | Cores of nodes and generator | Idle CPU |
| --- | --- | --- | --- | --- |
| 36,000, straight after seeding | 31 ms | 121 ms | 20.4 and 5.3 | 14% |
| 36,000, after the restart | 23 ms | 70 ms | 17.9 and 4.7 | 19% |
| 36,000 | 22 ms | 40.5 ms | 17.7 and 4.4 | 22% |
| 150,000 | 29 ms | 67 ms | 19.5 and 6.1 | 13% |
| 360,000; invalid, with a send lag of 32 ms | 83 ms | 178 ms | 19.9 and 6.9 | 10% |

It fits, but **the 50 ms target held in only one of three runs** with a tenth of the reads. The two others had three and two seconds
above it, three of the five in americas-east, and no cause was established. The nodes' peak memory rose from 74 to 82 GiB over the
last four runs, each of which left its listings open.

Scale `background.own_search_share` with the reads. Those searches wait for a feed, and once they exceed 1% of reads they can set the p99.

## Directories without pointers

One player in twenty has more stacks than a block holds. Their directories were Go slices: 800,000 of a large node's 2.4M heap objects, and about half of the live ones. They are now blocks of the same pools,
which also removes one level from a lookup. With 17% fewer bytes allocated, collections on europe's nodes of `launch-day-cell` fell from 2.7 to 2.2 µs per write, in one run each.
The best division of the same total headroom between large and small nodes would save another 0.5 by estimate, and was not built.

## A listing's events

An open listing's last 16 bids and sales took 56 bytes each, in blocks of at least four. They are now kept in their stored encoding, in chunks of 64 bytes: 197 bytes instead of 2,301 for a listing
with 20 sales (measured on [the shard workers' patch](../experiments/shard-workers/README.md)), and a checkpoint or read copies them instead of encoding them.
That patch's ordered set of open IDs was not ported. Version 4's sweep orders listings by their close, and the set's other use saves 10 ms once in ten hours.

## Headroom

A node's resident size was 1.5 times its live heap at any size from 2.5 GiB: 20% of headroom, twice that for a burst, and a sixteenth more. But a collection marks only the objects with pointers,
about 110 ms of CPU whatever the number of players, so a large heap gained nothing from it. And a small region's nodes, which hold the whole search index and allocate little, kept 1 GiB each.

The headroom now holds 10 s of the mean allocation rate, between 128 and 512 MiB, and a burst may use half as much again. Seeding gives every node a high rate, and the peak counts, so the headroom is also limited to 128 MiB per core. A busy node with 2.3 GiB is unchanged: 3.5 GB resident, and 4.4 µs per write in collections against 4.8.

Making the whole heap resident once a second walked every page table, for 0.9 µs per write with 3 GiB. Only the part above the live size is walked now, every 10 s, and new addresses once a second.

Fresh pages took another 2.5 to 2.9 µs per write during a new world's first 25 s, while its keys, log and feeds fill. The runtime had also released memory after seeding, which was then made resident again.
So the heap now keeps using the memory of its last peak as headroom, and releases the excess with a time constant of five minutes. With all of these changes, making memory resident took 0.6 µs per write in the second minute, against 1.9.

## Where `launch-day-cell`'s bytes are

One run at the full scale, with packed stacks and the rewritten search index. The 15 nodes' peaks added up to **44.8 GiB** after 38 s, against 57 before those changes, and to 46.9 GiB after 390 s, with
the listings that trading had added. The samples of the heap profiles are 8 MiB each.

| Part, after 38 s | An index node of europe, MiB | An index node of oceania, MiB |
| --- | --- | --- |
| Stacks | 1,320 | 16 |
| Players' rows | 1,160 | 33 |
| Listings' rows | 500 | 70 |
| Hash tables of both, and of the search index | 580 | 110 |
| Search index | 710 | About 700 |
| Keys, log, ledger pages, feeds and Pebble | 650 | 160 |
| **Live** | **5,660** | **1,400** |
| **Resident** | **7,350** | **2,370** |

So about a third of the total is not live: the headroom, and the peak that seeding leaves, which is released over minutes. A smaller headroom was not tried. Collections take 2.5 to 4 µs per write in that run, so
halving it would cost about as much again, for an estimated 3.5 GiB.

| Not built | Estimated gain at the full scale | Why not |
| --- | --- | --- |
| Auction terms and superseded fields outside a listing's row | 0.9 GiB | A second cache miss for each bid |
| Index slots without the key | 1 GiB | A prefetch would wait for the row |

## The index's leaves

With 10M listings on 18 machines, an index node had 1.1 to 1.3M heap objects after a collection, and the others 0.15 to 0.6M. A collection marked for about 600 ms of CPU, every 4 to 5 s on the busiest nodes, mostly in the cache misses
of finding each pointer's span. Meanwhile the write barrier took another 400 ms from the requests, and searches were refused. In a heap profile with samples of 32 KiB, the leaves of the trees were 38% of the objects with only 2M listings.
Stacks were 7 MB. Requests allocate few objects: half of the bytes are the buffers of checkpoints and of Pebble.

Leaves are now blocks of 64 KiB slabs, and a tree's node has a block's address as an integer. `BenchmarkCollection` has 5M listings after 2.5M replacements, and collects on one processor. One run each, at the same time:

| | A collection with its sweep | Objects | Bytes per listing |
| --- | --- | --- | --- |
| An object per leaf | 157 ms | 593,000 | 467 |
| Slabs | 52 ms | 297,000 | 432 |

On the index nodes of `one-cell` with 3M listings, marking took 58 to 102 ms of CPU instead of 99 to 157, in one run each. In the benchmark, applying the changes took 16.0 and 16.1 s. What remains are the catalog's names, the books, the inner nodes and the slabs, with 50,000 to 110,000 objects each.

| Not built | Why not |
| --- | --- |
| Free lists without slabs that can be dropped | The leaves of all item types grow through the size classes together, and would leave five times their final size behind |
| Block numbers instead of addresses | One more dependent load before each prefetch of a leaf |
| Memory outside the heap | It needs its own huge pages, accounting and release |
| Reusing the buffers of checkpoints | They would be live all the time, so the heap would be as large. The headroom does the same |

## When a collection starts

During a burst the node left the start to the runtime, which aims to finish at its target. So goroutines that allocated had to mark: for 18 and 58 ms of CPU in two such collections of `loot-arena`.
The node now starts that one too, at 1.4 times the headroom. The runtime's target is twice the headroom, and only 1.5 times stays resident, as before.

A heap above 4 GiB that allocates quickly may also have an eighth of its size as headroom. By arithmetic, the busiest node above then collects half as often, for 0.9 GiB.
A sixth, filled in 20 s, was rejected: it would add about 3 GiB to `launch-day-cell`, and the worst second depends on a collection's length, not on their number.

Left: 15% of a search's time with 10M listings is the cache misses of the live bits beyond those that it has prefetched.

## A scan of the totals

A scrape's scan was reported to hold the event loop for 9 to 20 ms at a time. But a cycle scans at most 8,192 assets, in under 1 ms. By reading, the loop and the scanning goroutines woke each other, and so shared one
time slice of Go's scheduler, in which a node on one or two processors reads no socket. Each step is now followed by a pause of 1 ms. With 200,000 item types and six replicas, that adds about 0.15 s to a scan.

## The cost of the guards since version 4

`one-cell` at 15,000 writes/s, c57a456f and the build with the changes above at the same time on eight cores, one run: 56 and 58 µs per write, and 14.8M and 15.6M allocations. Apply rose by 1.7 µs over three replicas, in no function by more than a tenth of that.
Contexts, token checks, cost sampling and the recovery from panics do not show in the profile, so nothing was removed.
