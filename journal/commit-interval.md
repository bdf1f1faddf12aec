# A fixed or an adaptive commit interval

**Problem.** A round costs a node four frames out, four in and about two syncs, whatever it carries. In a rehearsal on 150 one-core machines a
packet cost 0.11 ms of CPU, and rounds of one to three requests every 5 ms helped to saturate them. But a local buy takes three rounds.

All figures are from a quiet 32-vCPU machine, three alternating runs of 5 s each: the median, and the range. A delay inside the cell is the
WAN emulator's, set to 2 ms; its timers add 1 to 2 ms.

## Fixed lengths

| Load | Interval | Cores | Write p50 | Write p99, ms |
| --- | --- | --- | --- | --- |
| `steady`, 15 nodes, 100,000 players | Adaptive, from 5 ms | 12.8 (12.4 to 13.0) | 7.0 | 18.9 (18.9 to 23.8) |
| | 10 ms | 10.4 (10.1 to 10.6) | 10.0 | 33.3 |
| One cell with the delay, 33,000 writes/s | Adaptive, which is 5 ms | 4.5 (4.3 to 4.6) | 10.9 | 33.8 (33.8 to 34.3) |
| | 2.5 ms | 5.3 (4.9 to 5.5) | 9.0 | 30.0 (29.4 to 30.5) |

Neither is worth it as a default. `commit_interval_ms` in `node.toml` selects them.

## The rule

Lengthening every small round was the first idea. It would have given the smallest region 10 ms on an idle machine, and so raised the world's
worst p99 from 19 to 33 ms for CPU that nothing else needed. A signal from the operating system would not replay in the simulator, nor see a slow peer.

The interval doubles, up to 20 ms, while a round has fewer than 32 calls and messages **and** a commit takes longer than the interval. A message
that follows a commit misses the rounds during that commit anyway, and a shortage of CPU anywhere in the cell shows as slow commits.
A lone call still starts a round at once.

The fixed cycle is `experiments/commit-cycle/fixed-cycle.patch`.

| Load | Cycle | Cores | Write p50 | Write p99, ms |
| --- | --- | --- | --- | --- |
| One cell, 20 writes/s | Adaptive | 0.14 | 2.2 | 3.0 (3.0 to 3.2) |
| | Fixed | 0.17 | 5.6 | 8.5 (8.0 to 8.6) |
| One cell with the delay, 750 writes/s and 1,800 reads/s | Adaptive | 0.97 (0.95 to 0.97) | 12.7 | 36.4 (36.4 to 36.9) |
| | Fixed | 1.26 (1.24 to 1.44) | 9.7 | 32.0 (31.7 to 32.3) |
| `steady`, 15 nodes | Adaptive | 11.2 (10.7 to 11.9) | 7.9 | 24.6 (19.2 to 25.3) |
| | Fixed | 11.3 (10.8 to 11.4) | 7.3 | 19.5 (18.9 to 20.7) |

Both sides had the two-processor limit of [parallelism.md](parallelism.md), which was then removed. In `steady` the adaptive cycle saved nothing and was
slower in two runs of three. The host kept the machine waiting for 81 and 115 CPU-seconds in the series of those two, against 23 in the third, so
the likely cause is that small regions took a noisy host for slow commits. That is the rule's cost. It was kept for the lone write, and for
the quarter of the CPU and nearly half of the syncs that it saves at light load on a real network.

The rule has since been replaced: see [aligned-rounds.md](aligned-rounds.md).
