# Beyond capacity

Every figure is from one run. "Quiet" is a 32-vCPU machine with no other work, and "busy" the same type at a load average
of 50 or more, where only large differences mean anything. No run had a violation.

## Retries

**Problem.** `retry-storm` collapsed at full scale. The client discarded the response to a timed-out attempt, so once the
latency exceeded the timeout, each request was executed at least twice and the retry went through a follower. A refused
call was sent again every 80 ms for 10 s.

**Changes.** A timed-out attempt stays outstanding, and its final result completes the call. A retry after a timeout or
`overloaded` needs a token from a budget of a tenth of the answers. The send window grows with the stream's latency,
because the generator spent 60% of its CPU per batch, not per request.

We reproduced it with `retry-storm` in two regions on five cores, quiet: 45,000 writes/s, 108,000 reads/s, 200,000
participants in 5 s, and no replaying server. That is at the nodes' capacity. Each row adds to those above it.

| | Writes/s | Write p99 | Worst bystander p99 | Duplicates | Generator cores |
| --- | --- | --- | --- | --- | --- |
| Neither late responses nor a budget (invalid: send lag 17 ms) | 29,466 | Infinite | Infinite | 8.0M | 6.2 |
| Both | 45,831 | 170 ms | 442 ms | 1.7M | 4.6 |
| The adaptive send window | 45,841 | 303 ms | 1,458 ms | 1.7M | 4.3 |
| Shedding at the node | 45,790 | 242 ms | 492 ms | 1.7M | 4.7 |

Late responses and the budget end the collapse; they were not measured apart. The other rows differ by noise, so the
window's gain is unproven. It should matter with tens of nodes, where a client's batches to other regions hold a
request or two. On four cores, busy, beyond capacity, the same two changes and the window took the world from 7 to 26,578 writes/s.

**The budget alone leaves a backlog.** After 2 s at 1.2M writes/s with retries, the refused calls waited in the clients
for their whole timeout. Goodput then alternated between 11,000 and 180,000 writes/s for 12 s, with idle CPU. A client now
keeps at most 16,384 such calls, and returns the other refusals. The generator cannot keep that schedule, so those runs
were invalid, with the bound too.

## Shedding at the node

[The scheduler](fair-scheduling.md) has since replaced this limit, and kept its refusal before decoding and its hot keys.

**Problem.** At two to three times the capacity of three cores, goodput fell to a third of the peak or less, and stayed low
after the load: the backlog sat in gRPC's buffers, and was executed after its clients had given up. In a profile, the
admission queue and its refusals took 21% of the CPU and the stream reader 23%, much of it in cache misses on calls that
had waited 100 ms. Apply had 15%.

**A rate limit lost** (`experiments/overload`). It set a token bucket from the served rate, to hold the event loop's
queue delay at 20 ms. On a busy machine much of that delay has nothing to do with the load, so the limit kept falling:
about 55,000 writes/s where the unprotected cell served 150,000. A delay does not say whether work is waiting.

**A concurrency limit** refuses only while a backlog exists. It is the served rate times 100 ms, with a minimum, and
applies only while the loop is also behind, because an election or a partition leaves many requests open and the CPU
idle. The reader refuses before decoding, with a response that is encoded once. It hashes two fields of each excess request,
so that hot keys are refused first.

Committed writes/s in `overload` with these steps of 3 s each, quiet:

| Offered | No limit (invalid: send lag 16 ms) | Minimum 8,192 | Minimum 16,384 |
| --- | --- | --- | --- |
| 200,000 | 195,000 | 197,000 | 193,000 |
| 500,000 | 143,000 | 195,000 | 185,000 |
| 250,000 | 179,000 | 161,000 | 183,000 |
| 500,000 | 68,000 | 154,000 | 172,000 |
| 300,000 | 72,000 | 191,000 | 190,000 |
| 500,000 | 69,000 | 152,000 | 171,000 |
| Mean at 500,000, of the best step | 48% | 85% | 91% |
| Write p99 in the second second after the load | Infinite | 54 ms | 122 ms |

We chose 16,384 for its goodput. By Little's law, an admitted request on such a small node then takes about 270 ms. A node that
serves over 164,000 requests/s has the 100 ms. With a minimum of 4,096, busy, the first step served 139,000 against 172,000
without a limit.

With the minimum of 8,192, `transfer-peak` had no refusal, and 956,000 writes/s against 896,000 without the limit. In a
shortened `hot-saturation` no bystander was retried. Its worst p99 was 186 ms against 71, but both runs were invalid, and the
host withheld twice as much CPU in the first.

Two later changes are not measured: refusals wait for the stream's next message instead of waking its writer, and do not
shorten the client's send window.

Wrong guesses:

- The queue delay was first that of calls only. It read zero whenever everything was refused, and the limit oscillated
  tenfold. It now covers frames and finished disk work too.
- One limit for all requests, with hot keys stopped at two thirds of it, refused bystanders at the onset, when the hot
  key's backlog already exceeded the limit. The hot keys' share of the running requests no longer counts for the others.

**Cost.** A node that sheds does not look up idempotency keys, so it may refuse the retry of a decided key.

## Measuring goodput

A curve that only rises gave 75% to 89% of the peak at twice the capacity. But a constant load just above the capacity also lost about a fifth over 20 s. In
profiles, faulting in fresh memory took up to 22% of the CPU, and checkpoints about 12%. The overloaded steps were simply the latest ones.

| Constant for 20 s, one run each, before checkpoints took turns | 225,000 | 250,000 | 300,000 | 400,000 | 500,000 |
| --- | --- | --- | --- | --- | --- |
| Committed | 211,000 | 225,000 | 220,000 | 237,000 | 218,000 |

So `overload` now rises and falls three times. It no longer times the recovery from twice the capacity, and the rising curve still misses 90%.

The share was first defined as the lowest goodput at any rate of twice the peak or more. That gave 81% and 99%, and 88% and 90% with a minimum limit of 8,192.
After those four runs we changed it to the goodput at the first such rate, which is the target's wording, and weaker. An independent reviewer, on a slower
machine with a peak of about 140,000, measured 96.5% and 93.9% by the new definition, and 82.9% and 84.2% by the first.

Separate runs avoid both the drift and the choice of a definition: each offers one constant rate to a new world for 20 s. [performance.md](first-release-figures.md#beyond-the-specified-load) has
them. The seeds' runs followed each other, and the machine was about a tenth faster for the last seed than for the first, so only a row's figures compare.

## The minimum limit under a mixed load

**Problem.** With reads and searches a node serves far fewer than 164,000 requests/s, so the minimum of 16,384 was its limit, and not the 100 ms.
In the model of `TestSlowNodeKeepsTheTargetLatencyAndRecoversUnderLoad`, a node of 60,000 requests/s queued for 272 ms, and still had a backlog 2 s after the overload.

`launch-day-surge` in one region on three cores, both binaries at once on a machine with a load average of 60 to 100. All runs are invalid, because the generator lagged,
and other work took the nodes' cores at random. The normal load is 10,500 writes/s, and the surge of 31,500 exceeds the capacity. Seeds 2 and 3:

| Minimum | Writes/s in the surge | Median local write, whole run | First second after the surge with a write p99 under 150 ms | `recovery_seconds` |
| --- | --- | --- | --- | --- |
| 16,384 | 19,760; 25,949 | 590; 356 ms | After 8 s; after 5 s | 10; not reached |
| 4,096 | 19,174; 23,076 | 197; 201 ms | After 2 s; after 3 s | 5; not reached |

"After 8 s" is a lower bound. We chose 4,096, which cost 3% and 11% of the goodput in those runs. One run with a surge just at the capacity (18,000 writes/s, seed 1) went
the other way: a worst p99 of 2,654 ms against 991, and a recovery of 13 s against 3, though both had a p99 under 70 ms after 4 s. The `overload` scenario was not repeated.
