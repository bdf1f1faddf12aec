# Encoded responses and packed inventories

**Problem.** One cell at 30,000 writes/s spent 43 of 149 µs per write on shard reads, on coding requests and responses, and on client sockets, against a floor of about 6.
An aged world was worse: its busiest players' inventories grew to 26 kB a read, and filled the links ([K30](bugs/K30-aged-world-refuses-requests.md)).
[client-stream.md](client-stream.md#frames-instead-of-grpc) has the sockets, and [interface-gaps.md](interface-gaps.md) JSON.

All figures are from `perf` on eight CPUs of a shared machine, one run each, in µs per write with its 2.4 reads. Whole runs vary by over 10% there, so only a component's change means anything.

| Step, each on top of the last | Shard reads | Coding | Garbage collection |
| --- | --- | --- | --- |
| Before | 15.0 | 13.2 | 4.6 |
| Arena, call pool, packed stacks | 9.8 | 13.7 | 2.4 |
| Prefetching of queries and rows, queries in one allocation, reused writes | 6.6 | 12.2 | 2.2 |

## Responses without allocations

| Option | Verdict |
| --- | --- |
| Hand-written encoders | Only for stacks. For the rest they would state the schema twice, and every new field of an item would need both |
| A pooled `ReadResponse` whose unknown fields are the response, as in `experiments/shard-workers` | Rejected on paper. Code that reads such a response sees no result and no error, and each sharer must know who releases it |
| The same builders on a reused arena, marshalled at once into a buffer of the call | **Chosen.** The messages stay in the first-level cache. A submitter opts in, so internal readers still get messages. The economy's tests compare both paths for every query |

Errors, shared reads and a drop's auctions stay on the heap: they outlive their query.

**The call pool first gained nothing.** Coding stayed at 13.7, because a pooled query was four cold allocations, which the reader, the worker and the writer each missed.
A new allocation had at least been warm. Now a query is one allocation that is prefetched with its call, and is cleared when it is taken, not when it is released.
Cloning the query of a handler that may outlive its call cost 0.7; the call now drops that query instead.

**Dropped: a flat table of asset names.** Finding a name has five dependent cache misses, and is 1% of a node's CPU. A table with three took 359, 417 and 429 ns against 446, 563 and 499
(`BenchmarkLargeCatalog`). But an update that adds an asset had to rebuild it, in 46 to 79 ms instead of 14 to 17, while its shard waits.

**A mistake.** A slow stream replaces further responses by refusals, to bound its memory. With pooled buffers that kept each response's memory. We found it by rereading the bounds.

Dropping the reused messages after every write above 1 KiB made large mints a tenth of a node's allocations while a world was seeded. Only an invalid write drops them now.

Searches' and watches' strings are still allocated, as are a listing's item and a write's `wait_ms`. The Go client allocates a key for a write without one, and one `ReadResponse` for each read, which its documentation says is not reused.

## Stacks by asset ID

| Option | Verdict |
| --- | --- |
| Each stream sends an ID's name once, as in `experiments/shard-workers` | Rejected on paper. HTTP has no lasting stream, so the TypeScript and C# clients would gain nothing. The entry node must scan each response, and an old one does not ([K72](bugs/K72-upgrade-test-failure.md)) |
| The client sends its number of assets | Rejected on paper. After a restore the same number can mean other names |
| The client sends a checksum of its names, which must equal the shard's | Every update that adds an asset would return all clients to 26 kB a read at once, until each had fetched the catalog |
| A checksum of the names up to the client's greatest ID | Fails in the same way for a catalog that adds IDs in the middle |
| **A checksum that may be of an earlier catalog. The response names the assets added since** | **Chosen.** No state per connection, no further round trip, and no response that the request's own names cannot decode, so forwarding and hedging need no care |
| Only the changes since the client's last read | Not built. A busy player changes between most reads, so a shard would need a history of changes for each, and every client a cache of inventories |

A shard remembers earlier catalogs only in memory. After a restart it answers older checksums by name, and the clients then fetch the catalog again.

## The aged world

Fifteen minutes were compressed into 165 s by raising `max_player_writes_per_second` from 20 to 110, on `one-cell` at 15,000 writes/s. That ages the busiest players as much, but the others less.

| Nodes | Shard reads at 6 s; at 2.5 minutes | Cores in the first 20 s; the last | Bytes written at 6 s; at 2.5 minutes | Refusals |
| --- | --- | --- | --- | --- |
| Before | 31; 97 | 4.7; 5.4 | 61; 157 MB/s | None, on loopback |
| Packed stacks | 11; 20 | 3.3; 3.1 | 58 MB/s; not recorded | None. Writes stalled for 1.2 s once, without an election; the disk was shared |
| And cached bids, with aligned rounds | 6.2; 11.6 | 1.7; 2.1, and 1.7 to 2.0 between | 53 MB/s; not recorded | None |
| The same with the scheduler, while the machine's other load fell | 9.0; 12.4 | 2.2; 1.8 | 53; 55 MB/s | None |

The machine's other load moved every component by about 15% within each of the last two runs, so their cores cannot show whether an aged world is within 15% of a new one. In the first of them, age added 5.4 µs to shard reads
and 1.6 to ledger reads, which is 6% of that run's 111 µs.

With stacks packed, half of an aged read was its `escrow`: the same players lead hundreds of auctions, and each of 100 rows took two cache misses and two messages.
A whole response cannot be cached, because the player's gold changes between reads. Their bids seldom do, so a shard caches those rows, and checks the cache against the list of hold IDs.
That needs no invalidation by the state machine. The length of a varint was a mispredicted branch for each stack, and is now computed.
