# Wake-ups and system calls

**Problem.** A node paid about 0.75 cores whatever it served. A third of that was wake-ups: each packet woke a reader, each frame a writer, and each system call
in an idle process the runtime's monitor thread. The figures below are from [the shard workers' patch](../experiments/shard-workers/README.md), unless they say otherwise.

**Method.** On a virtual machine of 8 vCPUs, consecutive runs differed by more than any change. So two cells ran *side by side*, one for each variant, where
variants without an effect differed by up to 3%. The *light* load is `steady` with one region and 3,000 writes/s, and the *mixed* one is `launch-day` with one region,
15,000 to 18,000 writes/s and no drop. Each figure is one such pair of 6 to 14 s unless it says otherwise.

## Polled against event-driven I/O

The figure is the CPU time of the cell without the change, against all changes.

| Change | Light | Mixed | Cost |
| --- | --- | --- | --- |
| Read sockets once per round | +6% | +9% | 1.0 to 1.2 ms of a write's median |
| The log uses `O_DIRECT` and `O_DSYNC` | +3% | | |
| The sender writes frames of up to 32 KiB itself | +2%, within the noise | | |
| System calls on sockets bypass the scheduler | Not separated | | |
| A busy client's send window is half of its latency | | +2%, within the noise | 0.9 ms of the median |
| All of them, with the `timerfd` that was then removed | +15% | +10% | |

Polling won, by less than a prototype had promised: that one also had two processors, polled searches, and blocked a processor in the log write.

A polled socket stays in the runtime's poller, with `SO_RCVLOWAT` raised so that the kernel reports nothing. That keeps deadlines and `Close`, which
the prototype's own `epoll` lost. The poll is a timer, not a step of the event loop, so a stalled loop does not stop the node from reading and refusing requests.

## Designs that lost

The first five are in `experiments/wake-ups` of the tree that [the shard workers' patch](../experiments/shard-workers/README.md) builds. The others were a constant or one line each.

| Design | Writes per CPU-second | Why not |
| --- | --- | --- |
| A `timerfd` instead of the runtime's timers | Light −8%, mixed −3% | We expected fewer wake-ups. Probably the runtime's late timers merge deadlines |
| Poll the search connections too | Light +6% | Search p99 rose from 6.9 to 10.1 ms, and a sequential caller would get one answer per round |
| Log writes through AIO | Light +13% | `io_submit` can block on the file system's journal, and would then hold up every stop of the world |
| Log writes through io_uring | Light +8% and −1%, mixed +9% | The mixed p99 rose from 41 to 111 ms. It also puts unsafe code under every commit |
| The thread that delivers an input runs the cycle | Within 3% in four pairs | Also with applies of up to 800 µs on that thread, in two more |
| Searches on the stream's reader | +1%, +2% | No gain for losing their parallelism |
| A pause of 0.4 or 1 ms between a stream's responses | Mixed −3% | The timer costs what the write saves |
| One processor below 0.7 cores | Light +11%; +34% with io_uring | The worst second's p99 rose from 20-25 to 56-78 ms |
| Always one processor | Light +17%; +60% with io_uring | 100 to 124 ms. Probably a flush or a collection holds it for 10 ms at each hop of a commit |

## The port

The sockets, the poller, the sender's own writes and the direct log were ported. The client's send window and sockets were not: a custom dialer would disable gRPC's proxy support.

- The simulated file system has no direct I/O. So `TestTornDirectAppendKeepsAcknowledgedBatchesAndLinkedSegments` tears appends sector by sector on real files:
  preallocated, recycled and growing ones, and beside the hard links of a salvage copy.
- Raw system calls hide from the race detector that a write happens before its read. A build with it uses the standard wrappers.
- Tables and blob files are written in blocks of 256 KiB, which lets the page cache use large folios. In the patch, blob writes fell from 8.0% of a node to 5.9%.

On a quiet machine of 32 cores, `one-cell` for 40 s alternated three times between a build with these changes and one with them switched off. It also had off those of [checkpoints](store-tuning.md#the-interval-between-checkpoints),
[ledger pages](ledger.md#recent-pages-in-memory) and [the heap](memory.md#headroom), which explain about 12 µs by their profiles.

| | Off | On |
| --- | --- | --- |
| µs per write | 193, 164, 164 | 133, 130, 131 |
| Median write, ms | 7.6, 7.4, 7.4 | 8.1, 8.0, 8.1 |
| Worst bystander p99, ms | 26.6, 20.2, 20.2 | 21.2, 21.2, 21.2 |
| Peak RSS, GiB | 6.5, 6.5, 6.5 | 6.4, 6.2, 6.4 |

## A second look at the fixed cost

`launch-day` at a tenth of the scale, without its drop, on 8 CPUs. A node served about 13 writes and 31 reads in each of its 80 rounds a second.

| Per node and second, on 643f6b4b | Count |
| --- | --- |
| Context switches, of which half were the runtime's monitor thread | 3,700 |
| System calls | 9,700 |
| Of those: `epoll_pwait`, `nanosleep`, `read`, `futex`, `write`, `ioctl` | 1,730, 1,720, 1,640, 1,240, 1,110, 980 |
| Cycles of the event loop | 850 |
| Log writes | 100 |

**The sockets bypassed the scheduler, but the clock did not.** `unix.ClockGettime` is an ordinary system call, so each cycle woke the monitor thread. That was three quarters of the calls that the scheduler saw.

[The switches](../experiments/fixed-cost/README.md) alternated each second within one run. The figures are the cores of all nodes in the median second. The second machine's host withheld about 3 of its 32 vCPUs.

| | 8 CPUs | 32 CPUs | Switches per node and second, on 8 | Verdict |
| --- | --- | --- | --- | --- |
| Before | 3.59 | 5.07 | 3,850 | |
| The clock without the scheduler | 3.38 | 4.52 | 2,310 | Kept |
| And the sender writes live frames to other regions itself | 3.36 | 4.38 | 2,170 | Kept. The rows below add to this one |
| 1 ms of timer slack on the monitor thread | 3.39 | 4.55 | 1,990 | No gain, and it needs a build without cgo |
| That, and no cycle only for acknowledgements | 3.31 | | 1,730 | The latter is kept |
| Those, and polled connections inside the region | 3.36 | 4.57, without the slack | 1,890 | No gain |
| The log write blocks its processor | 3.34 | 4.20 | 1,410 | A stalled disk would stop the node |
| Followers apply every fourth round | | 4.74 | | No gain |
| Frames to other regions every second round | | 4.44 | | No gain |

We expected the remaining wake-ups to be worth 10%. **They are not:** the blocking log write removes a third of them and saves 0.5% to 4%. So one thread for sockets, Raft and the log was not built.
What a round costs is cold caches: apply takes 35 µs per write here and 13 at 80,000 writes/s in one cell. Only [longer rounds](aligned-rounds.md#each-changes-gain) reduce that, at the tail's expense.

Limits of three and four processors, raised by one on saturation, gave −6%, −3%, +2%, +2% and +2% in five runs at 0.5 to 2 cores per node, four of them on a starved host. Running turns of up to 3 ms on the loop,
and followers' turns in the leaders' cycle, gave nothing either. One frame per region instead of one per peer was not built, because sending those frames half as often gained nothing.
