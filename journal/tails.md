# Background work and tail latency

**Problem.** On 8-core machines with 8.8M players per node, single seconds had a write p99 of 100 to 1,000 ms. The suspects were the
collector, huge pages, checkpoints and compactions.

## Fresh memory is slow

A C program touched 1 GiB in one of our virtual machines, whose hypervisor takes back the pages that the guest reports as free:

| Per 2 MiB | Mean | Longest |
| --- | --- | --- |
| Small pages that the host still backed | 1.4 to 1.6 ms | 4 ms |
| A huge page that the host still backed | 0.15 ms | 0.3 ms |
| A huge page that it had taken back | 9.3 ms | 15 ms |
| Small pages and then `MADV_COLLAPSE`, as the node did | 9.4 to 13.8 ms | 24 ms |

So huge pages at first touch are not enough: that touch must not be on the event loop, and a thread in a page fault also holds up
a stop of the world.

| Option | Verdict |
| --- | --- |
| Collapse what has grown, once a second | Replaced. It locks the address space, and took 7% to 14% of the CPU while the heap grew |
| State in arenas outside the Go heap | Not built. A reader that outlives its replica would crash, and buffers would keep small pages |
| Allocate 16 GiB untouched at start, advise it and free it, so that the heap grows into it | Chosen. An earlier attempt ([flat-containers.md](flat-containers.md)) had longer stalls, which the table above explains |
| With that, `MADV_POPULATE_WRITE` up to the collector's goal once a second, from a goroutine of its own | Chosen. It is a system call, so it holds up no stop of the world |
| `mlock`, to keep the runtime from releasing pages | Rejected. When `madvise` fails, the runtime maps the range afresh, which discards the advice |

## The collector

With 8M players and 30,000 writes/s a cycle comes every 5 s and marks for 11 to 32 ms, with about 0.1 CPU-seconds, of which
assists are 2 to 11 ms. The headroom rose from 128 to 512 MiB, which matters for heaps below 2.5 GiB.

Wrong guess: that the pointers to the containers' chunks were most of the marking. With 16 times longer inventory chunks and no
header object per hash segment, a forced cycle over 4M players took 17 ms of CPU, as before.

## Checkpoints

In an execution trace, most long busy periods of the event loop were checkpoints: six in each round, of 43 to 79 ms each on a busy
machine. They consist of short steps between cycles, but each row cost two or three cache misses. Rows are now written in handle order, from a
bitmap, and prefetched 32 at a time. `checkpoint-ns/op` of `BenchmarkApply`, in three concurrent pairs:

| | Before | After |
| --- | --- | --- |
| Uniform transfers | 1,286, 946, 1,177 | 478, 282, 376 |
| The background mix | 593, 611, 678 | 317, 301, 287 |

A later trace of a node with 16M players and 60,000 writes/s, on a machine that was 78% busy, still had its longest busy periods, of 21 to
56 ms, during checkpoint rounds, one of them together with a collection. Their p99 was 1.8 ms, and the longest fsync took 6 ms. The loop does
not sleep between steps; spreading them out, or encoding off the loop, was not tried. That node collected every 15 to 18 s, marked for
12 to 20 ms, and released no memory to the system.

Compactions are in [store-tuning.md](store-tuning.md#a-large-node-for-half-an-hour).

## One shard at a time

A node checkpointed all of its shards together, so a saturated cell's goodput rose and fell with the rounds. The shards now take turns.
Three alternating runs each, on a quiet 32-vCPU machine, with one cell on three cores and a rate that rises to 500,000 writes/s:

| | Together | In turn |
| --- | --- | --- |
| Committed per second in the last two steps, at 500,000 | 133,000 to 183,000 | 150,000 to 203,000 |
| Write p99 in the last three seconds, after the overload | 92 to 182 ms | 33 to 79 ms |

The goodput ranges overlap, so only the recovery is a proven gain. Flushing after every shard was not built: a lightly loaded node would create six times the blob files.

Timing the event loop showed that log truncation held it for 3 to 8 ms, because Raft computes the size of every entry that it returns. Only retained entries
are read now. Our first version truncated every shard's log in every round, which read 3.4 to 6.6 times as many entries with a replica down.

Limiting each node to six or eight processors showed no gain that could be told from the host's steal time.
