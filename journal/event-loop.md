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
