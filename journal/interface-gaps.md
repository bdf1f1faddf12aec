# Gaps between interfaces

`sunreach bench-api` times every operation through each interface on one cell of three nodes, with UUIDv7 and opaque keys,
and with a small and a 50,000-item inventory. The runs below shared the machine with other work (load average 20 to 70) and
had 400 to 8,000 requests per row, so server CPU includes much idle polling. Only differences of 2x or more mean anything.

| Transfer, UUIDv7 | Per second | Server CPU | Client CPU |
| --- | --- | --- | --- |
| Batch stream, 640 in flight | 66,000 | 42 µs | 3.5 µs |
| Go client's blocking calls, 640 in flight | 63,000 | 50 µs | 23 µs |
| Unary gRPC, 64 in flight | 6,700 | 380 µs | 96 µs |
| HTTP/JSON, 64 in flight | 5,300 | 660 µs | 308 µs |
| TypeScript, one HTTP request per call, 64 in flight | 740 | 2,880 µs | 1,890 µs |

## The worst gap: the TypeScript client

It was first written with one `fetch` per call, on the guess that only browsers would use it. A game server on Node.js would
have paid about a millisecond per write. The options were gRPC from Node.js, which needs a second transport beside the
browsers' one; a unary batch, in which one pending purchase holds up every other answer; and one request with a streamed
response. The last reuses the batch stream's code and heartbeats, and is `POST /v1/batch`.

Alternating, 8,000 requests with 640 in flight:

| Transfer | Per second | p99 | Server CPU | Client CPU |
| --- | --- | --- | --- | --- |
| One request per call | 1,497; 1,524; 1,594 | 770 to 805 ms | 1,670 to 1,870 µs | 960 to 1,000 µs |
| Batched | 23,103; 25,005; 20,261 | 54 to 62 ms | 103 to 124 µs | 72 to 76 µs |

`get_player` went from about 2,000 to 16,800 a second. A lone call is sent as before.

## The next gap: JSON

The TypeScript and C# clients send every batch as JSON. A response was decoded from bytes, cloned, merged into the gateway's message and printed by reflection.

| Option | Verdict |
| --- | --- |
| Protobuf over HTTP | Rejected on paper. C# has no binary codec, and scripts would keep the cost |
| Generated JSON code for each message | Rejected on paper. It needs decoded messages, which a node no longer has |
| Convert between JSON and the wire format with tables from the descriptors | **Chosen.** Input that is not plain falls back to protojson, which keeps its errors. Tests compare both directions with protojson on random messages of every type |

`BenchmarkHTTP`, one request at a time, with a backend that does nothing. CPU of the server and a minimal client in µs, three alternating runs on a shared machine:

| | protojson | Converted | Converted, measured again | With the batch on its request's goroutine |
| --- | --- | --- | --- | --- |
| One write | 245, 234, 234 | 177, 223, 167 | 227, 210, 213 | Not changed: 219, 182, 183 |
| A batch of 4 | 622, 711, 748 | 583, 448, 494 | 389, 464, 365 | 259, 275, 253 |
| A batch of 100 | 3,599, 3,614, 3,923 | 1,135, 1,312, 1,336 | 1,221, 871, 986 | 830, 834, 813 |

By themselves, a transfer is parsed in 0.67 µs instead of 9.2, and a page of 20 listings printed in 12 instead of 107. The last column drops three goroutines, and the flush of the last message.
The first message, which has no answers, is still a system call of its own: the API promises it.

## Equal load

Most of the "8 to 13 times" was this benchmark's own: 64 requests in flight share a commit round's cost, against 640. With `--equal-load --count 200`, on eight CPUs of a shared machine, one run, server µs per request:

| | Stream | Unary gRPC | HTTP/JSON |
| --- | --- | --- | --- |
| `transfer` | 30 | 110 | 145 |
| `buy` | 70 | 135 | 175 |
| `get_request_status` | 25 | 75 | 135 |
| `search_listings` | 15 | 65 | 80 |
| `list_ledger_entries` | 60 | 100 | 185 |
| `get_player`, 10,000 items | 2,000 | 3,000 | 7,000 |

CPU time has a resolution of 5 µs there. An unbatched request costs about 60 µs more over gRPC and 100 over HTTP, whatever its operation. In profiles, gRPC's part is 43 µs and net/http's with the gateway 107,
and no function of ours has over 3. The gateway is a third of HTTP's; a second, hand-written set of routes was not worth that. The last row's unary cost was a forwarded page that the entry node decoded, which it no longer does.

A later pass over all 300 rows found the same 55 and 110 µs. Growing each RPC's new stack was 9% of a unary write's profile, so a node now keeps 512 goroutines for RPCs.
In two alternating pairs, `transfer` fell from 84 and 86 µs to 75 and 78, and `get_player` from 68 and 65 to 57 and 59. Over HTTP, `net/http` and TLS outside the handler are 29% of the profile, the gateway 13%, and
no other part can be removed without replacing one of them. During long rounds, a forwarded unary call now leaves with those of the [entry nodes](entry-nodes.md), and an HTTP batch gets its answers in one message; neither was timed by itself.

## What was not a gap

- No write costs more with a 50,000-item inventory than with two stacks.
- An opaque key costs up to 2.6 times a UUIDv7, for its disk lookup.
- Searching an item type with 200,000 listings costs about 50 µs for a page of 20.

## Found and not closed here

| Operation | Cost | Cause |
| --- | --- | --- |
| `list_ledger_entries`, 20 entries | 240 to 540 µs of server CPU | Each link of the player's chain decodes a page |
| First `watch_drop` poll | 200 ms | It waits for the node's next refresh of the drop |
| Unary gRPC and plain HTTP | 2 to 5 times the stream's server CPU at equal load | Wake-ups and system calls per request |

For the ledger, the guess was that keeping every decoded entry of a page cost as much as decoding it. Keeping only the
player's changed nothing: a page of 100 scattered entries took 2.0, 2.1 and 1.8 ms against 2.0, 1.7 and 2.1 ms
(`BenchmarkHistory`), so the change was dropped.

## Defects at the edges

| Defect | Outcome |
| --- | --- |
| The HTTP clients bounded a batch only by its 256 requests, so large writes exceeded a node's 4 MiB and were then sent one by one | A batch now ends at 256 Ki characters |
| They sent a caller's `bulk` as a field, which the third release rejects | They send the header, which now applies to single requests too |
| Every shard sent a whole page of an item's entries, whatever their size | A shard stops one entry after the page's byte limit |
| 8,000 large reads at once timed out | The nodes serve them, but the client decodes 560 pages of 10,000 items a second. In Go the default timeout now counts from the last slow read. large-reads-1 stays open for the HTTP clients, whose attempts have fixed deadlines |
| stubs-1: an old node drops the item update of a raw gRPC `exchange` | Nodes now reject unknown fields. [Open](bugs/stubs-1-old-node-ignores-fields.md) for those of the third release |
| mono-1: a rare hang on Mono | Open, and not located: 8 of 2,293 starts with hybrid suspension, and 0 of 2,648 with preemptive |
