# The search index

## Problem

Each region must search 3M listings at a p99 under 20 ms and up to 40,000 searches a second, while the world changes
about 40,000 listings a second.

All figures are from one 32-core virtual machine that other work loaded heavily (load average 15 to 110), unless they say
otherwise. Compare them only within a row or table. `go test ./internal/search -run xxx -bench .` and
`go test ./internal/derived -run xxx -bench Queries` repeat them.

## A full copy on each node, not a partition by item type

The design proposed partitioning by item type over a region's nodes. That was rejected by reasoning, not built. Searches
outnumber changes two to one, and with three nodes two thirds of them would need a hop that costs more than the search. A
category search would fan out, and a lost node would take its item types away from bystanders. The price of full copies is
that every node applies every change and holds 244 bytes per listing, 730 MB in all.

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

## Wide searches

A search without an item filter visits every list: 1.5 to 8 ms with 5,000 item types, and 14 to 23 ms when it is also
sorted by closing time within a narrow price range. With one read-write lock, a writer queued behind such a search blocks
every other search too. Wide searches and writers therefore take a second, outer lock. Making them fast would need
world-wide lists, which would double the cost of each change.
