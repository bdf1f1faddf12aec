# The batch stream and the Go client

A request's own work at the API is under a microsecond. Waking goroutines and making system calls for it costs far more,
so the client's job is to batch without making a quiet caller wait, and to notice a dead node without mistaking a slow
request for one. All figures come from a 32-core machine that other work kept at a load average of 20 to 60, so they show
ratios, not limits.

## Send window

`go test ./internal/server -bench SendWindow -benchtime 40000x -cpu 4`: 20,000 transfers/s, client and server in one
process, a backend that does nothing. CPU includes the pacing loop, which is the same in every row. Three runs:

| Window | CPU per request | Mean latency |
| --- | --- | --- |
| None | 78, 81, 83 µs | 0.20 to 0.25 ms |
| 1 ms | 35, 33, 34 µs | 0.9 to 1.0 ms |
| 5 ms | 24, 26, 24 µs | 3.2 to 3.3 ms |

The default is 1 ms: most of the saving for under a millisecond. The window is the minimum gap between batches, not a delay
before each, and it is skipped when one request at a time is in flight. A lone write never waits.

## Per-request CPU

The generated `BatchRequest` would allocate every element. Both sides split the message into its encoded elements instead
(`internal/grpccodec`), and reuse one request, one response and slabs of calls. Protobuf concatenation lets a client
append an element to an open batch, so a request is encoded once for all of its attempts.

`-bench BatchedTransfer -benchtime 2000000x -cpu 1`, client and server together, without TLS, alternating:

| | CPU per transfer | Allocations |
| --- | --- | --- |
| Nested messages allocated | 1.34, 1.34, 1.16 µs | 5 |
| vtprotobuf pools for the four most frequent operations | 1.08, 0.98, 1.07 µs | 2 |

At a load average near 60 the same comparison gave 2.2 against 1.5 to 2.4 µs, and could not be told from noise. In the
profile the server has a little over half of the total; its largest items are the SHA-256 of the key (10% of the total) and
decoding (8%). A hand-written decoder for transfers could save part of the latter, and was not built: it would state the
schema a second time for about 0.05 µs.

gRPC's default buffer pool has no tier between 32 KiB and 1 MiB, so the codec has its own. That came from reading its
source, and was not measured by itself.

## Frames instead of gRPC

With 100 clients a message has three or four requests, so the cost of a message is the cost of a request. A profile of one cell at 15,000 writes/s had 176 µs per write in sockets, coding and
the scheduler, of which system calls on client sockets were 44. gRPC reads on one goroutine and hands each message to another, writes through a third, and sends window updates. Each hop runs on cold caches.

| Option | Verdict |
| --- | --- |
| Tune gRPC | Windows were static and buffers large already. The hops are its structure |
| An HTTP upgrade on the HTTP port | Rejected on paper. Go programs' firewalls and proxies know only the gRPC port |
| Choose the protocol by the cluster version | Rejected on paper. It would break a client behind a gRPC proxy |
| Length-prefixed frames on the gRPC port, chosen by ALPN or the first byte, with gRPC as the fallback | **Chosen.** The stream passes the same admission as a `Batch` RPC. A fallback costs a second handshake |
| Also for read-only tokens | No. Their memory bounds are built on gRPC's buffers, and would be written twice |

One cell at 15,000 writes/s with 100 clients, before aligned rounds, on eight saturated CPUs of a shared machine, one run each:

| | Sockets, coding and scheduler, µs per write | Worst bystander p99 | The generator's send lag, p99 |
| --- | --- | --- | --- |
| gRPC | 176 | 279 ms | 32 ms |
| Frames | 167 | 87 ms | 6 ms |

We expected half the CPU. But a saturated machine batches by itself, so the saving became more and earlier messages, which we did not count. System calls are now a third of that figure, and only [fewer messages](aligned-rounds.md) lower them.
Another 19 µs were the writer's own loop: a select over five channels, a timer, and a wake-up to start the heartbeats. It now waits on one channel, and costs 2.5 µs at 30,000 writes/s with aligned rounds.
Joining the TLS records of a large response into one system call took client sockets from 7.7 to 6.8 µs per write, with two clients.

On a quiet machine of 32 cores, frames and the writer's change against their parent, alternately: `one-cell` with 100 clients and 100,000 players for 12 s, before aligned rounds.
The generator's three cores were saturated in all six runs, and only one was valid.

| | Nodes' CPU, µs per write | Median write, ms | Worst bystander p99, ms |
| --- | --- | --- | --- |
| gRPC | 204, 187, 208 | 64, 72, 59 | 219, 240, 170 |
| Frames | 211, 202, 209 | 47, 32, 32 | 156, 115, 162 |

**So frames lowered latency, and not the nodes' CPU per write.** They should save CPU once rounds fix the number of messages, but the two transports were not compared under aligned rounds.

**A mistake.** The console passes its token as gRPC metadata in the context of `Connect`, which frames dropped. Such a client now uses gRPC.

## Telling silence from slowness

A remote purchase takes up to 250 ms and a pending one 2 s, so no request timeout can detect a paused node in 300 ms. The
server therefore sends an empty message every 100 ms while it owes answers. Client pings were the alternative; a stream that
the server has stopped reading, for flow control, could not answer them.

Silence counts watchdog ticks, not time, so a paused client does not blame its nodes. A silent stream is set aside, not
closed, for another 3 s: a node that is only short of CPU should not also get a wave of TLS handshakes.

Two mistakes surfaced in fault runs:

- A node that is cut off from its cell but not from clients keeps sending heartbeats, and stayed the leader hint, with a
  bystander p99 near 2 s for the whole fault. A node that answers `unavailable` or `unknown` now loses its hints.
- A new leader sends no hint about itself, so requests returned to the old one when it restarted. The substitute now
  becomes the hint.

## One connection was wrong

The first design had one stream per node, for the largest batches. On 18 machines at full scale the servers' write p99 was
under 65 ms while clients saw 150 to 900 ms: write results queued behind 80 to 150 MB/s of search pages per generator.
Writes, shard reads and searches now have a connection each. The cost is up to three messages per window instead of one.

## Retries that feed an overload

`retry-storm` at scale 1 on 18 machines gives every request, the background's too, an attempt timeout of 60 ms. With a
constant timeout the world collapsed: once the latency passed 60 ms no attempt could succeed, 180M duplicate attempts
followed, and throughput averaged 47,000 of 150,000 writes/s and was near zero when the load ended. With a timeout that
quadruples after each one, the same scenario made 14M duplicates and kept 146,000 writes/s, although its latency stayed far
above the limit. One run each. [overload.md](overload.md) continues from there.

## Waiting for a stream

After a power loss of all nodes on real machines, one generator completed nothing for 11 s after its cell had leaders again. Each call
without a stream polled every 10 ms with a timer of its own and formatted an error message, which left no CPU time to reconnect.
The calls now share one queue and one timer, and the message is built when a call fails.

With one cell down for 2.4 s during a drop of 72,000 players, and the generator on four cores, the longest gap in writes was 12.8, 7.6 and 4.5 s
before, and 3.6, 3.7 and 3.7 s after, in alternating runs on a shared machine. The generator lagged in all six: by 2 to 11 s before, and by 60 to 120 ms after.

## Callbacks after Close

`Close` waited for the streams' goroutines but not for timers, so `Done` ran up to 0.4 s after it had returned. Called from `Done`, it waited for its own goroutine.

| Option | Verdict |
| --- | --- |
| Wait until the count of outstanding calls is zero | Rejected on paper. It lasts as long as the longest `retry_after_ms`, and goroutines that keep submitting prolong it |
| A goroutine for each waiting call, which selects on the client's context | Rejected on paper. A stack for each of up to a million calls |
| List the pending timers; `Close` fires them and waits | **Chosen.** A retry locks one more mutex twice. A call that needs no retry runs no new code |

A `Close` inside a callback cannot wait for that callback, and stays forbidden. We tried detecting the case on the caller's stack, and removed it as too fragile.
The tests in `client/close_test.go` fail on the earlier client.

## The region of a client without one

A model that tested the release killed two of a cell's three nodes, and 7 to 11 of 30 commands omitted a healthy region: the survivor had answered `GetRoutes` first, and so decided the client's region.
That answer now says whether its node is impaired. The client then waits one `SilenceTimeout` for another, since a silent address would otherwise use up the whole timeout.

## What a call costs in `launch-day-cell`

**Problem.** A write with its reads took 120 µs on d2557856, and 46 of them were outside the state and the index: client streams 16, the event loop 12, the Go scheduler 5.5, collections 4,
event streams 3.6, node transport 3, and the log 1.2. No function of those had 0.7 µs.

**Method.** Two builds ran `one-cell` side by side on eight CPUs, with `perf` on both. Unchanged components then agree within about 0.2 µs. One pair of 13 s for each group of rows.

| Change | Load | µs per write saved |
| --- | --- | --- |
| Scrapes share a scan of the totals for 30 s | 24,000 writes/s, 67 µs | 0.7. The scan had 1.3 in `launch-day-cell`, whose 15 nodes are scraped every 5 s |
| Calls are prefetched without a `Queue`, and for writing | The same | 0.5 in the prefetch, and 0.2 in building writes. Shard reads rose by 0.2 |
| Handlers run on kept goroutines | The same | 0.3, which was the copying of stacks |
| Streams share their readers', writers' and frames' memory | 15,000 writes/s of 50 clients, 101 µs | 1.4, of which `memmove` was 0.6 |
| The sequencer does not decode a write that mints no item, and a finished call skips the key probe | The same | 0.6 |
| `sendto` and `recvfrom` instead of `write` and `read` | The same, on a slower host | 0.3 of the streams' time in the kernel; nothing in the total |
| A refresh's answers are completed per stream, and a watch allocates no translator | Not measured alone | They had 0.4 µs during the drop, and the translators a fifth of the allocations of its first second |

We expected 1.5 µs from prefetching for writing, because a call changes cores four times. Most of that row's gain is the 7 KiB `Queue` that was zeroed for each group of calls.

| Design that lost | Result |
| --- | --- |
| A profile-guided build from a new profile of `launch-day-cell` | 70.0 against 71.5 µs, and 6 CPU-minutes of compilation. It stays with releases |
| One node leads all shards of a small cell | With 24,000 writes/s in five regions, the 12 small nodes used 2.10 cores instead of 1.89. Their loops and transport fell by 22% and 36%, but the other two nodes lost their rounds, so their searches arrived unaligned. Even without that loss it would save under 3 µs at 72,000 writes/s |
| Huge pages for the runtime's metadata, by `MADV_COLLAPSE` of all small mappings | 59.2 against 60.0 µs. Not worth parsing `/proc/self/maps`; the program's text has huge pages already |
| A build without cgo | 81.0 against 78.3 µs |
| [A limit of up to four processors](parallelism.md#up-to-four-processors) | Saves 3.6 µs, at an unknown cost in a drop's first second |

**What stands in the way.** These changes sum to about 4 µs of the 10 that we aimed at. The remaining 42 are five times their floor of 8.5, which is 2 for coding, 2 for client sockets, 2 for Raft and the log, 1.5 for the scheduler and 1 for event streams.

| Part | µs per write | Why it stays |
| --- | --- | --- |
| The 12 small nodes' loops, frames, log and scheduler | 12 | Each has 50 rounds a second, of about seven cycles and nine frames sent, whatever they carry. Only longer rounds have fewer |
| Decoding and validating 3.4 requests | 6 | Cold caches. The largest part, 0.5, is finding an asset by its name |
| Encoding, encrypting and sending 2.4 KB | 5 | A third is the kernel. Fewer bytes need a new format of search pages in three clients |
| Event streams, with the leader's selection and gRPC | 5 | An entry is encoded three times on its way |
| Collections | 4 | A large node allocates 157 MB/s, mostly for checkpoints, ledger pages and searches |

With 100 clients, a pair of messages costs about 30 µs, and a write has 0.8 of them. The target of 80 needs fewer messages, which [entry nodes](entry-nodes.md) give at the price of a round trip.

## A drop's first second with 100 clients

`many-clients` had a bystander p99 of 109 to 221 ms in that second, always on one node. One cell with 3M players repeated it on 16 CPUs, with 182, 124 and 107 ms.
We suspected a collection, but the slow node ran none and used 2.5 of its 10 cores. Its bystanders waited 91 to 128 ms in the scheduler of requests, for the burst's first 300 ms:
100 flows of `buy_drop` filled their subject's share, which all classes had in common. That share is now [per class](fair-scheduling.md).
In three later runs the generator lagged by 41 to 83 ms on a slower host, so they do not show the gain. Two had no such wait above 64 ms, and the third saturated all three nodes.
