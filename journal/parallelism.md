# The Go runtime's overhead at low load

**Problem.** In a `perf` profile of `steady` on 15 nodes, the scheduler took 26% of the CPU, the runtime's monitor thread (`sysmon`) 13% and waking other threads 5%.
The nodes made 200,000 context switches per second. While a processor is idle, nearly every runnable goroutine wakes a thread, and
`sysmon` polls every 20 µs after each system call that ends an idle period.

Figures are from a quiet 32-vCPU machine, three alternating runs of 5 s each, with 100,000 players: the median, and the range.

| `steady` with | Cores | Worst p99 of a second, ms |
| --- | --- | --- |
| 32 processors | 12.8 (12.4 to 13.0) | 20 (20 to 27) |
| 4 | 12.1 (12.0 to 12.4) | 19 (19 to 20) |
| 2 | 10.3 (9.9 to 10.6) | 20 (19 to 20) |
| 1 | 8.1 (7.9 to 8.2) | 118 (115 to 141) |
| 32, and 300 µs of timer slack on `sysmon` | 11.2 (10.9 to 11.4) | 19 |

The timer slack was not taken: setting it on another thread needs `CAP_SYS_NICE`, and finding that thread depends on the runtime's internals.
On a busy machine, 1 ms of it with two processors raised the worst p99 to 270 ms in one run.

## A limit that follows the load

Two processors looked free, so a governor was built: one processor below 0.2 cores, two below 1.2, and all of them after 20 ms of saturation or a late cycle.

| Load | Governor | Cores | Worst p99 of a second, ms |
| --- | --- | --- | --- |
| `steady` | Off | 13.2 (13.1 to 13.2) | 23 (19 to 25) |
| | On | 11.2 (10.7 to 11.9) | 41 (33 to 46) |
| `drop-burst`, shortened to 2 s | Off | 15.2 (15.0 to 15.4) | 37 (25 to 57) |
| | On | 13.9 (13.2 to 15.5) | 53 (39 to 69); the generator lagged in two runs |
| An idle `sunreach dev`, its 15 nodes | Off | 1.28 (1.20 to 1.32) | |
| | On | 0.94 (0.92 to 0.95) | |

It saved 15% of the CPU and nearly doubled the worst second. The cause was not traced; a limit cannot be lifted during a garbage collection, and each change stops the world.
The worst p99 matters more, so only the idle limit was kept, with its threshold lowered to 0.12 cores; an idle node uses 0.06 to 0.09. The rest is
`experiments/commit-cycle/two-processors.patch`.

## What an idle world still costs

`sunreach dev` also routes all traffic through its WAN emulator, which takes another 0.43 cores, so the total is not under one. A third of an idle node's CPU is `sysmon`.
A node still syncs 20 times and writes about 150 frames per second, for idle entries, heartbeats, pings and feeds. Idle entries were left at 100 ms,
because a search with a consistency token waits for every shard of a region.
Since [the clock bypasses the scheduler](wake-ups.md#a-second-look-at-the-fixed-cost), the 15 nodes use 0.41 cores, against 0.50 for 643f6b4b beside them on 8 CPUs, and 540 context switches a second each instead of 1,380.

## With long rounds

Under [steady rounds](aligned-rounds.md) a request's latency is mostly its wait for the round, so the limit was tried again: one processor below 0.6 cores, and two below 1.2. It saved 11% of `launch-day`
and 17% of `one-cell`. The p99 of `one-cell` stayed at 47 ms, and that of `launch-day`, whose nodes have one processor, rose from 44 to 53 and 73.

The likely cause is that one long task then delays each step of a commit by 10 ms. So checkpoint writes, flushes, loads and collections now get a second processor while they run,
and saturation lifts the limit after one round. `GOMAXPROCS` became an upper bound.

A checkpoint's encoding [lifts the limit too](order-book.md#bystanders-on-the-books-shard), and a catalog update [suspends it](catalog-updates.md#a-collection-on-one-processor).

With the second processor, `launch-day` with its drop had a worst bystander p99 of 46 ms and 2,800 writes per CPU-second, in one run of c0341c04 on the quiet machine. Another run did not end within its limit of 120 s,
which the first had nearly used, while its host withheld 118 CPU-seconds. The second processor was not measured by itself.

## Up to four processors

A node of `launch-day-cell` uses 1.2 to 2.3 cores, so it runs on all ten processors. Two cells of such nodes ran side by side on 16 CPUs, at 60,000 writes/s each, in one pair of 13 s.

| Limit under steady rounds | µs per write | Of those, the scheduler; client streams | Write p99 of the median second; the worst, ms |
| --- | --- | --- | --- |
| Up to two | 65.3 | 3.4; 11.9 | 57; 113 |
| Up to four | 61.7 | 2.2; 11.0 | 60; 131 |

[An earlier attempt](wake-ups.md#a-second-look-at-the-fixed-cost) had found no gain, in runs that could not resolve 5%. It stays [a patch](../experiments/fixed-cost/README.md): a collection holds the limit for its 30 to 75 ms
of marking, or longer on fewer processors, and a drop's first second, which is already near 150 ms with 100 clients, was not measured with it.

Under load, the limit now applies [only while CPU time is scarce](spare-cpu-rounds.md).
