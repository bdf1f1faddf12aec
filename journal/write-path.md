# The write path against its roofline

## Problem

The target for `transfer-peak` is 135,000 transfers per CPU-second (7.4 µs each) and 800,000 per second on 12 cores. The baseline
needed 16 to 20 µs. We reached about 12 µs and 680,000 per second, so **both targets are missed**.
A run of five minutes, on another instance of the machine, needed 13.4 µs, with no trend over time.

## Method

An otherwise idle 32-vCPU AMD EPYC virtual machine; nodes on cores 0-11 and the generator on the rest; 10 or 12 s of warm-up and 12 s
measured. Versions alternate, three times each. The host has other tenants, and one binary varied by up to 30% between rounds, so each
column below is a round and only figures in one column of one table are comparable. [docs/performance.md](../docs/performance.md#write-path) has the command.

| Transfers per CPU-second | Round 1 | Round 2 | Round 3 |
| --- | --- | --- | --- |
| `baseline` (no TLS, tokens or derived data) | 49,080 | 59,691 | 62,877 |
| All changes below | 83,636 | 82,399 | 84,563 |
| The same, profile-guided | 77,098 | 88,662 | 91,116 |

| Transfers per CPU-second | Round 1 | Round 2 | Round 3 |
| --- | --- | --- | --- |
| Just before huge pages | 59,183 | 65,259 | 77,450 |
| With huge pages | 75,320 | 76,235 | 87,140 |

## What each change gave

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
`go tool pprof -proto` of 8 s of `/debug/pprof/profile` from every node during `transfer-peak` and `drop`, with file paths reduced to base names.

## Where the time goes

Shares are from the profile of the 87,140 run (11.5 µs per transfer over three replicas), before the last round of changes to apply.

| Part | Share | µs | Estimated floor, µs |
| --- | --- | --- | --- |
| Apply, on three replicas, with ledger and keys | 51% | 5.9 | 2.4 |
| Leaderboard updates, on three replicas | 3% | 0.3 | Not included |
| API: decode, validate, hash the key, respond, TLS | 14% | 1.6 | 1 |
| Routing, admission, Raft, log and transport | 11% | 1.3 | 2.4 |
| Checkpoints and the store | 10% | 1.1 | Not included |
| Scheduler, garbage collector and the rest | 11% | 1.3 | Not included |

Batching has done its job: commits cost less than estimated. The gap is apply, at 1 µs per side and replica against an estimate of 0.4 µs, which was for a dense
array of balances with no inventory, version, stored result or encoded ledger. Within apply, waiting for memory is about a quarter, decoding a fifth and the
ledger a ninth; no function exceeds 4% of the node. With apply at its floor, the total would still be 8 µs.

## Not tried

- Followers that apply the leader's effects instead of executing commands. It is the only idea that could close the gap, and it gives up the
  comparison of independently computed state hashes.
- Pinning each shard to a core. Shards move between threads from cycle to cycle, so their hot rows start cold.
- Other shard counts, and more requests in flight. The closed loop of 16,384 keeps about 8.5 of the 12 cores busy; more would raise the p99, which is near its limit.
