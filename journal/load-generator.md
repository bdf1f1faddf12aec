# The load generator

## Problem

One process must send 510,000 requests/s and a burst on top, on part of a machine, time each from its scheduled time,
and record each for the checker. On separate machines, several processes must do so together.

## Decisions

- **Every process derives the whole plan.** An arrival's time is a pure function of its index, so workers and machines
  divide a traffic by index and exchange only object IDs and a start time. It also makes counts exact: a drop has
  400,000 participants, not about that many. The cost is that arrivals are stratified rather than Poisson. With a 1 ms
  tick and a 5 ms commit round, we did not expect that to show, and did not measure it.
- **Requests are allocated, and calls are reused.** A pool would have to hold every variant of the protobuf request, and a key
  can have several calls at once. In `transfer-peak` at 630,000 requests/s the whole process used 4.1 cores, or 6.5 µs
  a request: a quarter in building requests, 18% in recording them, and 14% in the allocator. That was enough.
- **Staleness is timed from outside.** The writer and the reader of a probe follow the same schedule in different
  regions, and the reader polls. A delivery, a backlog's drain, a search and a leaderboard all use that one mechanism,
  and none relies on a figure from the nodes. Polling adds up to one interval and one read to each lag.
- **An exempt request is timed from the end of its exemption.** Leaving it out altogether would hide a failover of any length.
- **An external node fault is observed, not taken as declared.** Its exemption lasts a second, and a script that
  powers a machine off is not that punctual. We first planned to hold slow samples back for 2 s and classify them
  later. That was needless: a status poll notices the failure before the failover lets any affected request complete.

## The generator's own cost

At full scale, `retry-storm` was invalid on ten 8-core machines. We guessed that the collector and the workers' mutexes were the
cause. They were the smaller part: about 60% of the CPU is per batch (a timer, two goroutine wake-ups, TLS and two system calls), and
a client sends up to one batch a millisecond on each of three streams to every node.

| Change | Result |
| --- | --- |
| Read results stay encoded, and calls are reused | Allocation in 8 s fell from 3.2 to 0.6 GB |
| The client's goroutines only timestamp a completion, and the worker handles it at its next tick. Workers, which are sized for duplicates too, share clients | With the row above, on 4 quiet cores at 128,000 requests/s and 57,000 duplicates/s, three runs each: 60–63 CPU-seconds became 57–58, and the p99 send lag of 6.8, 9.1 and 21 ms became 6.5, 6.7 and 6.8 |
| Fewer clients | Not done. It would make the nodes' batches larger, and so the workload lighter. `client.count_per_region` sets it |
| `--part-region` | Europe has 40% of the load, and had a fifth of the parts |
| `--part-affinity`: every part derives each arrival's player from its index, and keeps those of its own cells | 36 nodes and 4 parts on a busy machine, three runs each: 1.2–1.3 cores a part became 0.9–1.2. At under one request per millisecond and stream, batches also need a longer `client.send_window` |

The first comparison, on a busy machine, showed the old generator using less CPU. It was probably starved, and so sent larger batches.
`top -H` suggested a spinning thread; it shows the whole process on the main thread's row.

For 600 nodes, three things grew with the world. A status carried every replica's totals of 200 assets, which part 0 parsed each
second. Every health poll fetched and parsed the topology from every node. Each client dialled all nodes of its region for the
routes, and again every second while one was down. Polls now omit the totals and reuse the topology, and a client knows six seeds.

With aligned rounds and plain frames, the generator of `stall` used 4.4 cores, or 59 µs for each write and its reads, on a quiet machine. Its profile around a drop's peak is flat:
decoding responses, recording the history, faulting in fresh memory and scheduling goroutines have 6% to 10% each.

In `one-cell` the generator later took 39 µs per write and 7.1 GiB. Its heap was five times its live data and ballast, and 4 GiB more were prefaulted.

| Change | Result, one run each on eight shared CPUs |
| --- | --- |
| The headroom follows the request rate, up to 3 GiB | 2.3 GiB |
| Reads outside the history's sample are not unpacked or copied; a purchase decodes only the listings that it looks at; `s2` writes the Snappy blocks | Recording fell from 22% to 10% of the profile, but the total only to 37 µs |
| One allocation for a read of a player, one clock read for 32 calls, and prefetching of calls and of the send buffer | 38.5 and 38.8 against 37.8 and 39.5 µs. Not kept |
| The event streams' verifiers are keyed by a hash, and their players' names share one string | With 1.2M active players, two collections each: marking took 55 and 66 ms instead of 106 and 126 |
| A tick of 4 ms instead of 1 ms | 41 against 39.5 µs, and 3 ms more latency. Not kept |

**`launch-day --scale 1` on one machine of 32 vCPUs is not valid yet.** One run, before the verifiers' change, took 323 s with its export and check, used 84 GiB, and had no violation in 8.7M writes and 40M players.
The generator had 8.1 cores and 5 to 10 GiB, which is within its share. But the nodes took 20 cores, so the machine was saturated before the drop: the p99 was 200 to 500 ms, and then requests were refused.
The send lag's p99 was 15 to 50 ms in most seconds, and 160 to 520 ms about every 7 s, at the drop and probably in the generator's collections.

## Stalls in the first collections

`backlog-leader-loss` and `backlog-slow-link` once had a worst bystander p99 of 274 and 238 ms, and `backlog-isolation` 116 ms. We suspected the failover, the
bandwidth cap and the emulator's load of connection attempts. But the slow seconds came every 7 s, in the cut, with a send lag as high as the latency, and each had a collection of the
generator. With `GODEBUG=gctrace=1`, the first three at the full heap size marked for 84 to 225 ms, with up to 4 CPU-seconds of assists. Later ones took 14 to 33 ms.

`perf record -e page-faults -e cpu-clock` showed the marking threads waiting for the page table's lock, in faults of `greyobject`. The runtime maps fresh
mark bitmaps untouched, a read maps the zero page, and the write that follows is a copy-on-write fault with a TLB shootdown. The host was taking 25% of the CPUs' time, and we
infer that a shootdown waited for descheduled vCPUs. Bitmaps are reused after three collections, so the stalls end by themselves.

| Option | Marking | Worst bystander p99 |
| --- | --- | --- |
| `GOGC=400`, three runs | 84 to 225 ms in the first cycles | 133 and 223 ms in whole scenarios; 197 ms in a short one |
| `GOGC=100`, whose heap has its full size during the seeding | 13 to 35 ms, five times as often | 51 ms |
| That with `GOMAXPROCS=8` | 15 to 46 ms | 72 ms |
| `GOGC=400`, and `heap.PrefaultMarkBitmaps` after the seeding. Chosen | 22 to 26 ms | The slowest second's write p99 was 56 ms in the short scenario |

The last three are one run each, the middle two at half the background load, and the last with the host taking 11%. A heap that grows well beyond its goal after the seeding can still fault. The nodes do not prefault; their
heap is mostly large pointer-free objects, which need few bitmaps.

With the host taking under 1%, the three scenarios then had 27, 21 and 38 ms, in valid runs. So the quiet host has a share in those figures.

## What went wrong

- **The generator caused a collapse of its own.** A key with an unknown outcome must be repeated until it has a result,
  or the history cannot be checked. At first all such keys were retried at once. After an overload of six times a
  cell's capacity, 1.6M of them kept the cell overloaded for good, and the run failed a minute later with 141,000
  still outstanding in one worker. Each worker now has at most 512 such calls. The nodes' part in it remains: they do not
  recover while clients keep several times their capacity outstanding.
- **A delivery probe's sender could be frozen** by the background's `freeze`, in a few percent of the runs of the test with every kind of traffic. The probe then polled for a rejected
  transfer, and the run reported a request without a result. The senders are now accounts of their own.
- **Timings on a shared machine were useless.** With compilers running beside it, `drop` had a bystander p99 of 860 and
  1,600 ms; on a quiet machine `drop-burst` had 22 to 31 ms. The send lag flagged those runs as invalid, which is what
  it is for. Raising the benchmark's priority did not help.
- **`GOMAXPROCS=4` for the 15 local nodes** was expected to save wake-ups. It changed CPU from 15.3, 14.9 and 13.9
  cores to 14.8, 14.3 and 13.6 in three scenarios, and the latencies by nothing that one run could show. We left it out.
- **One export per run did not scale.** The export, audit and check took 18 s for 4M players on 32 cores, and grow with the
  population rather than with the run. A series of runs can now share one.

## What it found

| Symptom | Cause |
| --- | --- |
| 230 ms for bystanders when a killed node restarted | The client kept its leader hint for the dead node, because a substitute that is itself the new leader sends none |
| 84 to 324 ms on the healthy nodes when a paused node resumed | The leaders stalled while the node caught up |
| 1.8 s of failover, and 2 s for bystanders, when a node lost its peers but not its clients | The node held requests instead of refusing them. It is now 450 to 630 ms |
