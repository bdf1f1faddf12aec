# What a read costs

**Problem.** Traffic of an ordinary game stalled cells that passed the built-in scenarios. Each stall was work whose size the caller or
the data decided, on the event loop or in a queue that writes shared, and charged by a guess. [reads.md](../docs/reads.md) has today's rules.

Counts are from the named tests, with only that change undone. Latencies marked *prototype* are from an earlier experiment on 0328a7b: one cell
on 8 shared cores, 26,500 writes/s, 55,000 item types, one run each, with all of its other fixes in place.

| Change | Before | After | Measured by |
| --- | --- | --- | --- |
| Charge by bytes built | 1,000 reads of two stacks take 21 cycles | 1 | `TestSmallInventoriesAreNotChargedForThePageSize` |
| | One cycle builds 12.9 MB | At most 1.2 MB | `TestLargeReadsTakeBoundedCyclesAndYieldToOtherKeys` |
| A byte limit per page | 500 items are one page of 524 KB | Pages of about 130 KB | `TestPagesHaveAByteLimitAndOmitNothing` |
| Inventory rows as bytes | 2.4 to 3.4 µs and 2,255 bytes with pointers | 1.5 to 2.3 µs and 697 bytes | `BenchmarkQuery/inventory`, three runs on a busy machine |
| Disk reads take turns | One player's 2,000 ledger reads are 1,950 queued tasks | At most 2 | `TestLedgerReadsOfOnePlayerOccupyFewWorkers` |
| Skip other players' entries | 479 to 511 µs and 327 KB for 20 entries | 159 to 167 µs and 269 bytes | `BenchmarkWalkChain`, pages in memory, three runs |
| Shared `get_drop` | 5,000 polls are 30,000 shard reads | At most 126 | `TestPollsOfAHotKeyShareARefreshThatStartsAfterThem` |
| | 12,900 and 16,600 bystander requests fail | None | Prototype |
| Buckets are read with the creator | Two round trips | One | `TestKnownDropAndColdListingsTakeOneRoundTrip` |
| Totals in steps | Cycles of 542 and 700 ms; 18 and 45 leader changes | No leader change | Prototype |
| One dispatcher per shard | 200 streams examine 15 polls 3,000 times | 15 | `TestStreamsWithoutEventsCostNothing` |

## Charging

The prototype estimated a read's rows from the player's counts before it ran. That needs a second function for every kind of query, which must
agree with the first, and it still missed attributes, trades and drops. Charging the response's size afterwards covers every kind, new ones too.
It costs one `SizeVT` per read, and a cycle can exceed its budget by one key's turn. Only rows that a filter skips need a counter.

Disk reads are not charged at all. A read holds its slot for as long as it runs, and a key has few slots, so a costly key slows itself, whatever
made it costly. A separate FIFO for scans would have protected writes, but not the other players' logins.

Four scan workers are a guess for 8 cores and cached pages. A history that exceeds the page cache may need more, which is not measured.

## Ledger pages

The prototype decoded every entry and kept only the player's, for about 30% less. Skipping the fields that no later entry depends on gives 67%.
What remains is one store read and 8 µs of skipping per entry of a rarely active player, and 5% of a node's CPU in `launch-day-cell`. Less needs an index by player.

## Shared reads

Joining a running read, as `singleflight` does, lets a buyer miss their own purchase. So refreshes start at an interval, and overlap.
Sharing every `get_listing` would add a goroutine and a timer to each cold read, so a lock-free counter selects the hot ones.
The shared value is the owner's answer. A unary caller, which every player is, gets a copy, so that adapting it to one caller cannot affect another.

## Event streams

Streams shared a poll, but each scanned all of its entries: 14% of a node's CPU with 72 streams, and it grew with their number. Under lag each also decoded
its own pages into a list, and never caught up. Indexing a chunk by account would still cost each stream one lookup per player and poll. An index from account
to streams costs one lookup per entry. A dispatcher keeps its last chunks, because a stream and a dispatcher with the same round trip could otherwise miss each other forever.

A stream that opens during a cut cannot learn the remote shard's position. Starting at the heal would lose the cut's events, and starting at the last
contact would repeat a whole outage. The cursor keeps the opening time instead, and the position is found by a galloping search, which needs nothing new
from the shard. The cost is a dependence on clocks: a remote cell that is over a second behind loses the first events of such a stream.

**Limit.** A shard's ledger is read in order, 64 KiB per round trip. Over 200 ms that is about 15,000 entries/s, so a stream cannot follow a busier shard of another region.

## New assets

A lagging node answered `unknown_asset`, which is final. Refusing whenever the node has not heard from a leader recently would rest on elapsed time, and fails
after a pause. So a node asks a shard for its asset count after the request has arrived. Only failing requests pay for it, and they share the read.

## Pages of different versions

A craft between two pages of `get_player` showed both its gold and its product, and nothing said so. A snapshot for each reader would hold memory on the leader and be lost in a failover, and an error would
keep released programs from ever reading a busy player. So the page token has the first page's version, and a page of another one has `changed_since_first_page`. Version 3's binary refuses such a token, so it starts with version 4.
