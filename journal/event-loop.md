# The event loop and its commit rounds

**Problem.** A wake-up costs as much CPU as tens of requests, and the simulator must run the production code.

**Choice.** One deterministic loop per node drives all of its shards. It has no I/O of its own: frames, calls, time and
finished disk work are inputs. Shards apply in parallel only when a cycle has more than 12 KiB of committed entries.
A goroutine per shard was not built, because it could neither share one fsync and one frame per peer nor be replayed
from a seed.

## The interval between rounds

`steady` at scale 0.1 with 100,000 players, 6 s, one run each, on a machine with a load average of 35 to 55 and 14%
steal time. The runs are in the order in which they were made, and the other load fell during them, so only large
differences mean anything.

| Interval | Aligned in the cell | GOMAXPROCS | Cores | Write p50 | Write p99 |
| --- | --- | --- | --- | --- | --- |
| 2 ms | no | 32 | 7.0 | 20.0 ms | 108 ms |
| 2 ms | no | 2 | 8.3 | 13.8 ms | 68 ms |
| 2 ms | no | 1 | 8.7 | 10.9 ms | 112 ms |
| 5 ms | no | 2 | 8.4 | 12.5 ms | 61 ms |
| 5 ms | yes | 2 | 9.0 | 10.1 ms | 49 ms |
| 5 ms | yes | 32 | 9.9 | 9.0 ms | 34 ms |

Wrong guess: that a longer interval or fewer Go threads would halve the CPU. Neither showed. On a contended host a
commit already takes longer than either interval, so the limit of three unapplied entries sets the batch size. Aligned
5 ms rounds were no slower, and they give a node two log writes per round instead of three, so they were kept.

A fixed 5 ms would add that much to a lone write. Two adaptive rules were considered and not built: a token bucket of
rounds, which a sequential client exhausts, and a threshold on the batch size, which leaves a small region unbatched.
The rule in use waits for a round only while the node has more than one open call.

## What full scale showed

18 machines of 8 cores, 40M players, `drop` or `steady` at scale 1. Each row is one run and adds to those above it.

| Version | Europe's write p99 per second | Cause found |
| --- | --- | --- |
| First run | 99 ms, rising to 1,376 ms | Search pages queued ahead of writes on one stream, and a search cost 90 µs |
| Separate connections, a faster index, huge pages, twice the generators | rising to 299 ms, reads refused | Each read of the busiest player scanned thousands of leading bids |
| A separate set of pending holds; fair queue for reads | 49 to 188 ms, and up to 520 ms in `steady` | Wallet reads listed hundreds of pending requests, and more as the shard slowed |
| Wallet reads without them; parallel apply from 12 KiB instead of 32 | 52 to 211 ms | The spikes coincided with garbage collections |
| Chunks cut from 1 MiB arrays | 57 to 99 ms | |

None of these showed at scale 0.1, because the busiest player's rate, the index and the heap all grow with the scale.

The collector was the surprise. The state had no pointers, and yet a cycle took 50 to 270 ms and 0.3 to 0.5 CPU-seconds,
because the heap had 600,000 objects (container chunks of 4 to 64 KiB, and index leaves) and marking and sweeping cost
per object. A watchdog that dumped the loop's stack after 30 ms showed it in ordinary code each time, slow but not
blocked. With the chunks in large arrays a cycle takes 12 to 93 ms and 0.06 to 0.25 CPU-seconds.

The interval has since become adaptive: see [commit-interval.md](commit-interval.md).

## What a commit waited for

On separate machines at 31,000 writes/s per cell, a write took 15 ms, of which the cell's round trip was 2.5 and the sync 0.7.
A 2 s execution trace of one node showed the loop running 62% of the time, often for 2 ms at once, while five of eight cores were idle.
Apply was half of that, and two thirds of apply is for followers, which no client waits for. A commit waited for the loop four times:
to receive the append, to start a write that was queued behind another, to send the acknowledgement (a sync that ended at 1.14 ms
was acknowledged at 2.00) and to receive it. Four changes followed:

1. Followers apply on workers, from 2 KiB per cycle. The loop takes a machine back, by waiting or by applying the rest itself, before a
   checkpoint, a capture, a snapshot or any read of its state.
2. Acknowledgements are encoded when their batch is submitted, and the log worker sends them after the sync. It also takes the queued batches itself.
3. A round's own entries wait up to 2 ms for a peer's append, and share its sync.
4. Raft's tick is aligned with the rounds, so heartbeats need no frame or wake-up of their own.

Three alternating runs of 5 s on a quiet 32-vCPU machine; the median, and the range. "After" includes the adaptive interval, which stays at 5 ms
in the first two loads. The kernel had no `netem`, so the cell's delay came from the WAN emulator, set to 2 ms; its timers add 1 to 2 ms.

| Load | Figure | Before | After | After, without one change |
| --- | --- | --- | --- | --- |
| `transfer-peak`, nodes on 12 cores | Transfers/s | 744,000 (676,000 to 783,000) | 912,000 (870,000 to 918,000) | |
| | p99, ms | 37 (35 to 60) | 35 (34 to 37) | |
| One cell with that delay, `steady` at 33,000 writes/s | Write p50; p99, ms | 11.0; 34.8 | 10.9; 33.8 | Without 1: 11.1; 34.8 |
| | Cores | 4.63 (4.59 to 4.64) | 4.49 (4.26 to 4.55) | Without 1: 4.66 (4.63 to 4.69) |
| | Disk flushes/s | 1,707 | 1,086 | Without 1: 1,190 |
| `steady`, 15 nodes, 100,000 players | Cores | 12.9 (12.7 to 13.0) | 12.8 (12.4 to 13.0) | Without 3: 13.0 (12.5 to 13.0) |
| | Disk flushes/s | 2,466 | 2,224 | Without 3: 2,409 |

Changes 2 and 4 were not measured by themselves. The gain is in capacity, and that was a wrong guess: about 2 ms per commit was expected,
but on this machine the loop is rarely busy, and a step of a buy ends in the same round as before. The latency on separate machines was not compared with
and without these changes alone.

Built and removed, without a clean measurement: applying the led shards first and the others in the next cycle, which change 1 made redundant.

Not built:

- A follower could learn of a commit from a notice of the leader's sync, and take a buy's message from its own replica, which would save
  a round trip per step. It works only in regions of one cell, and a result could be seen before the leader's commit index covers it, so ReadIndex would have to change.
- Sending to one follower at once, and to the other on the next acknowledgement, would halve the cell's frames. It gives up the faster of two followers.

## Shards per cell

`transfer-peak` with `--set world.shards_per_cell=N`, nodes on 12 cores, three alternating runs of 5 s on the quiet machine.

| Shards | Transfers/s | Per CPU-second | p99, ms |
| --- | --- | --- | --- |
| 3 | 861,000 (843,000 to 884,000) | 102,000 | 58 (54 to 67) |
| 6 | 949,000 (937,000 to 1,027,000) | 102,000 | 35 (30 to 36) |
| 12 | 1,012,000 (998,000 to 1,025,000) | 103,000 | 30 (30 to 31) |
| 24 | 912,000 (910,000 to 971,000) | 93,000 | 31 (30 to 33) |

Three shards leave cores unused, and 24 cost a tenth more CPU. The ranges of 6 and 12 overlap, so the default stays at 6.
