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
