# The write path against its roofline

## Problem

The target for `transfer-peak` on 12 cores is twice TigerBeetle's transfers per CPU-second, estimated as 135,000 (7.4 µs each), four times its rate,
and a p99 under 50 ms, for five minutes. The baseline needed 16 to 20 µs, the first round of work 12 to 13.4 µs, and the second 9.0 µs.
The rate and the p99 are met. **The CPU target is missed**: 111,000 per CPU-second over five minutes, and 1.84 to 2.02 times TigerBeetle side by side.

## First round

An otherwise idle 32-vCPU AMD EPYC virtual machine; nodes on cores 0-11 and the generator on the rest; 10 or 12 s of warm-up and 12 s
measured. Versions alternate, three times each. The host has other tenants, and one binary varied by up to 30% between rounds, so each
column below is a round and only figures in one column of one table are comparable. [docs/performance.md](first-release-figures.md#write-path) has the command.

| Transfers per CPU-second | Round 1 | Round 2 | Round 3 |
| --- | --- | --- | --- |
| `baseline` (no TLS, tokens or derived data) | 49,080 | 59,691 | 62,877 |
| All changes below | 83,636 | 82,399 | 84,563 |
| The same, profile-guided | 77,098 | 88,662 | 91,116 |

| Transfers per CPU-second | Round 1 | Round 2 | Round 3 |
| --- | --- | --- | --- |
| Just before huge pages | 59,183 | 65,259 | 77,450 |
| With huge pages | 75,320 | 76,235 | 87,140 |

| Change | Gain |
| --- | --- |
| Prefetch, slices, fewer instructions in apply | See [apply-performance.md](apply-performance.md) |
| Blob files and no compression in the store | See [store-tuning.md](store-tuning.md) |
| Huge pages | 13% to 27% in each of three pairs, although the ranges overlap |
| Profile-guided build | −8%, +8% and +8%: probably a gain, not established |
| Checkpoint batches share ledger and key pages instead of copying them | Not timed alone. The copy was up to 16% of allocated bytes |
| Collector headroom of 128 MiB or 20% instead of 100% | Peak RSS of `steady --scale 0.05` fell from 12.0 to 10.3 GB at about equal CPU, in one pair on a busy machine |

**Huge pages.** With `transparent_hugepage=madvise`, the Go heap gets none. Advice given in advance is lost, because the runtime maps each new part of
the heap afresh just before it uses it. So the node collapsed what had grown, once a second, until [tails.md](tails.md) replaced that. That is expensive while the heap grows: 14% of all CPU in
a run with 3 s of warm-up on a busy machine. It is paid once per byte of heap, which is why the runs above warm up longer. We had expected the
prefetch to gain most; its share barely moved, and system calls and `memmove` nearly halved in the pair that we compared, so much of the gain is probably fewer page faults.

**Profile-guided builds** recompile every dependency, about 6 CPU-minutes, so only `make release` uses one. `cmd/sunreach/node.pgo` is
`go tool pprof -proto` of `/debug/pprof/profile` from every node of a `-trimpath` build, 29 s during `launch-day-cell` and 5 s during `transfer-peak --scale 0.02`, with file paths reduced to base names and stacks to the two frames that the compiler uses.
The compiler matches it by function name, so it must be collected again when packages move; `TestReleaseProfileNamesExistingPackages` then fails.

Making it every build's default was measured with that profile, on two cells side by side on 8 CPUs of a shared machine. Writes per CPU-second changed by −2%, +4% and −2% on `launch-day`'s mix,
and by +10% and +2% on `transfer-peak`. That does not pay for compiling every package twice in each test run, so it stays with releases.

With a fresh profile of `launch-day-cell`, two cells side by side took 76.0 and 74.2 µs per write: 3% less in apply, 9% in searches and 14% in the event loop. On a saturated machine a build from an empty cache
took 600 CPU-seconds with the profile and 540 without. But the two share no cached package, so the demo after a `go vet` or a test would compile everything again, and miss its two minutes on 2 cores.

## Second round

The same kind of machine, with 20 s of warm-up, because the heap grows for that long, and 20 s measured.

| Transfers per CPU-second | Round 1 | Round 2 | Round 3 |
| --- | --- | --- | --- |
| `baseline` | 48,153 | 62,032 | 61,062 |
| Both rounds | 98,047 | 107,205 | 122,497 |
| The same, profile-guided | 116,023 | 111,002 | 120,136 |

The totals include the work on [memory](memory.md), [tails](tails.md) and [the event loop](event-loop.md). Runs of the whole node cannot resolve a few
percent, so small changes were judged by their share of a `perf` profile, one profile before and one after.

| Change | Gain by itself |
| --- | --- |
| Prefetching, decoding and containers in apply | 36% of apply; [apply-performance.md](apply-performance.md#second-round) has each step |
| Prefetch calls at each thread that they pass through | The functions that first touch a call fell from about 9% of the node to 4% |
| Leaderboard candidates keyed by account | Their map fell from 2.0% to 1.6% |
| A write-back cache of candidates' scores | None with 256 slots, because about a thousand candidates are busy. With 4,096, leaderboards fell from 3.0% to 2.4% |
| Keep a transfer's or exchange's decoded messages for the next request | Decoding and validating fell from 9.8% to 8.9% |
| Prefetch commands while building an entry | Proposing fell from 2.4% to 1.5% |
| Sample the heap profile every 8 MiB | Sampling was 0.5% |
| Profile-guided build | +18%, +4% and −2% above; about 9% of apply in its benchmark |

### Designs that lost

The patches are in [experiments/apply](../experiments/apply/README.md).

**Followers that apply the leader's effects.** The prototype covers transfers, passes the effects in memory without encoding them, and ends with equal state hashes. In three
runs, executing took 1,056 to 1,127 ns per transfer, executing and recording 1,067 to 1,150 ns, and applying the effects 457 to 470 ns. So at best it saves 58% of
two of the three applies, which is 13% of a node. But the effects are 107 bytes against the entry's 50, and the log and the transport, 6% of a node, would carry them.
The leader would have to execute before it commits and undo that on losing its term, every table would need a second write path, and the
comparison of state hashes would no longer detect a wrong execution. We had called it the only idea that could close the gap; it would close about half.

**One thread per shard, and lazy followers.** On the busy machine, with the profiler attached, 12 s of warm-up and 10 s measured:

| | Transfers per CPU-second | Apply's share | Scheduler's share |
| --- | --- | --- | --- |
| Any thread | 72,600 (disturbed), 88,000, 91,600, 92,900 | 32% to 34% | 8.1% to 8.5% |
| One thread per shard | 87,400, 89,300 | 34% | 10.5% to 10.7% |
| The same, pinned to a core | 85,800, 86,100, 88,700 | 34% to 35% | 10.7% to 11.1% |
| Followers apply every 20 ms | 87,500 | 33% | 8.7% |

We expected hot rows to stay in the core's cache. Apply's share did not move: prefetching already overlaps those misses, and three nodes
share the cores. The prototype pays one more wake-up per apply, which explains its loss, but a version without it would have nothing to gain.
Laziness would only help short entries: the `mixed` benchmark gains 10% with 128 commands per entry instead of 32. That is not worth delaying searches.

## The roofline

Per transfer over three replicas, in the five-minute run of the profile-guided build: 355 million transfers at 1,125,000 per second. The shares are from a
20 s profile of a plain build on a slower instance; the profiler inflates the scheduler's.

| Part | Share | µs | After the first round | Estimated floor, µs |
| --- | --- | --- | --- | --- |
| Apply: rules and decoding 20%, prefetch 5%, ledger 5%, keys 4% | 34% | 3.0 | 5.9 | 2.4 |
| Leaderboard updates | 2% | 0.2 | 0.3 | Not included |
| API: gRPC, TLS, decode, validate, hash the key, respond | 17% | 1.5 | 1.6 | 1 |
| Routing, admission, Raft, log and transport | 14% | 1.3 | 1.3 | 2.4 |
| Checkpoints and the store | 16% | 1.4 | 1.1 | Not included |
| Scheduler, garbage collector, page faults | 16% | 1.4 | 1.3 | Not included |
| Total, of which 2.2 µs in the kernel | | 9.0 | 11.5 | 5.8 |

| Per transfer | Measured | Floor |
| --- | --- | --- |
| `read` and `write` system calls | 0.063 | |
| Context switches | 0.031 | |
| Disk flushes | 1 per 1,120 | |
| Network, the client's included | 234 bytes | 100 for 50 bytes of log to two followers, and the protobuf request and response |
| Written to the device (`/proc/diskstats`) | 400 bytes | 365: three times 50 of log and 72 of store |
| Growth of the data directories | 215 bytes, or 72 per replica | |

The parts that the estimate covers now take 5.8 µs, as estimated. What it left out takes 3.1 µs. No function of ours exceeds 3.2% of a node.
The five-minute run spent 2.2 µs in the kernel, and the short runs 1.3 to 1.5 µs; we did not find out why.

**A wrong lead.** `write_bytes` in `/proc/PID/io` is 1,170 per transfer, which looked like write amplification. The device receives 400. The kernel
probably counts a whole large folio each time a log write dirties part of it.

## What version 2 costs a node

Version 2 made 19% fewer transfers per CPU-second than 0328a7b ([apply-performance.md](apply-performance.md)). **The changes below did not close that gap.**

The shares are from 10 s CPU profiles of all three nodes during `transfer-peak --scale 0.05` with 8,192 in flight, one run per build on a busy machine.
In the profiled pair, 6e67813 needed 12.7% more CPU time per transfer.

| Added cost, as a share of 0328a7b's CPU time per transfer | |
| --- | --- |
| Apply, including 1.9% for the check of an entry | 7.3% |
| Building a write in the server, of which 1.9% was the key's canonical spelling | 1.9% |
| Channel checksums, partly inside apply | 1.4% |
| Pebble's compactions, of which 0328a7b had none in its 10 s; possibly only timing | 1.6% |

The log archive and forced collections were not among the largest differences. Smaller ledger pages and blocks (31387fc) came after that pair, and raised a flush's share from 3.2% to 4.4%.
They did not raise the share of file writes (4.1% and 4.2%), so we did not add a larger write buffer below Pebble's 4 KiB.

The changes were profiled together, and each gain is the share of the functions that only that change affects.

| Change | Function | Share before | After |
| --- | --- | --- | --- |
| No canonical spelling for a UUIDv7, whose result was always zero | `NewCanonicalKeyID` | 1.7% | 0 |
| `CheckInto` copies no `Record` for a new key | `checkKey` | 2.3% | 1.3% |
| `Position` has 32 bytes and four fields, so it stays in registers | `MoveAll`, `Move`, `executeTransfer` and `ApplyCredit`, without callees | 2.2% | 1.4% |
| *Not kept:* one allocation for a batch of several outbox pages | `readMessages`, allocated bytes | 2.6% and 3.6% | 2.7% |

That is about 3.5% of a node, which runs of the whole node cannot resolve. These are alternating runs of plain builds in an otherwise idle 32-vCPU
machine, `transfer-peak --scale 0.05` with 8 s of warm-up and 10 s measured. Every run passed its check. The host withheld 26 and 14 CPU-seconds in the first round.

| Transfers per CPU-second | Round 1 | Round 2 | Round 3 | Median transfers/s | Median peak RSS |
| --- | --- | --- | --- | --- | --- |
| 0328a7b | 86,652 | 110,884 | 110,616 | 1,075,000 | 4.8 GiB |
| 87e6d77, with the changes and the smaller pages | 73,398 | 85,854 | 90,644 | 878,000 | 6.0 GiB |
| Ratio | 0.85 | 0.77 | 0.82 | 0.82 | |

The ratio of the medians is 0.78. Three pairs on the busy machine gave 0.86, 0.85 and 0.77. The gap is larger than in the profiled pair, which had
half as many requests in flight and about half the rate; we did not find out why, nor why the nodes use more memory.

## Not tried

- Ingesting history pages as finished tables. They are now copied into Pebble's batch, its blocks and the page cache, which is most of the store's share.
- Sorting a checkpoint's rows before Pebble does, which takes it 1.4% of a node.
- More requests in flight. The closed loop of 16,384 keeps 10 of the 12 cores busy.

## After packed stacks, payments and accounts

`transfer-peak --scale 0.05`, with 6 s of warm-up and 8 s measured, alternating on a quiet machine: 643f6b4b made 65,300, 74,900 and 78,800 transfers per CPU-second, and 699c1fb0 67,300, 68,400 and 71,900.
The median fell by 9%. Profiles of both versions side by side on 8 CPUs, with 8,192 requests in flight, show the same loss, 11.4 against 12.5 µs per transfer, and nine tenths of it in apply:

| Cause | µs per transfer |
| --- | --- |
| Packed stacks: a balance is found three times and written twice on each replica, and each decoded its entry twice | 0.45 |
| The further prefetch passes, which a transfer between cached players does not need | 0.3 |
| The catalog's pages, which take two calls for each asset | 0.1 |
| Client streams, for tracing | 0.1 |

An inventory's first entry, which is usually the currency, now needs no scan, and an asset one call. The first took apply from 8.1 to 7.8 µs per transfer, in one pair on a machine with a busy disk. The rest remains.
