# Rounds from the client to the log

**Problem.** One cell used 2.3 cores at 3,000 writes/s, which is 4 ms of CPU time per node and round. Caches do not survive the pause between two rounds, so each
wake-up fetches its code and data again. Clients sent a message per millisecond on each of three connections, and the log had two writes per round.

## What was built

| Change | How |
| --- | --- |
| Long rounds | 12.5 ms from 2.5 calls and messages per round, up to [200,000 commands and messages a second](#the-ceiling-of-a-cell) per node or a full entry. That length divides every tick |
| A probe for closed loops | Long rounds would divide the throughput of callers that wait for their answers by 2.5. Every 2 s the cell has 50 ms of each length, and stays short if the rate differs by 1.6 times. An open loop whose rate stays within 10% is probed every 16 s, which was not measured by itself |
| Aligned clients | Each response says when to send. The node adapts each stream's lead to when its batches are decoded, so no side measures a round trip |
| One message each way | Reads join the writes' connection while batches are small, and searches' answers wait for the round's first |
| One log write | It waits up to 2 ms for each leader that had an entry in the previous round |
| Acknowledgements | They wait for the frame of a round's messages |
| Forwarded calls | They and their results wake the loop at once. Otherwise each would wait for a round of both nodes |

Two mistakes were found after the first version:

- The probe compared its 50 ms with the whole period, so the short rounds of a drop's burst looked like a closed loop, and the cell used 3.5 cores instead of 2.0 for the next seconds.
  It now compares 200 ms, and long rounds end only after two such results.
- The node's queue delay included the wait for the round, which alone was above the 5 ms up to which a node counts as idle.

Not built: a client that computes the phase from its own round trip. A deferred read hides a message's arrival time, so every estimate includes the client's own margin, and drifts.

## Each change's gain

One run per column on a quiet machine of 32 vCPUs, in which [the switches](../experiments/aligned-rounds/README.md) alternated every 2 s. The figures are cores, and in parentheses the
bystander write p99 in ms, for each repetition. "Before" is 5f358099, a run of its own. The rows after "With timer slack" have 500 µs of it too, and compare with that row.

| | `launch-day` without its drop | `one-cell` | `one-cell` with 100 clients |
| --- | --- | --- | --- |
| Before | 11.1, 9.9, 10.6 (20) | 3.1, 3.6, 3.5 (21) | 6.3, 7.0, 6.5 (139 to 188) |
| Rounds, without [a limit on processors](parallelism.md) | 5.9, 5.8 (44) | 2.5, 2.7 (46) | |
| **With that limit** | 5.4, 5.0 (53, 73) | 1.9, 2.4 (47) | 4.1, 4.7 (53, 61) |
| With timer slack | 5.5, 5.0, 4.9, 4.6 (46 to 55) | 2.2, 2.5 (48) | 4.3, 4.1 (55, 71) |
| Rounds of 5 ms | | 2.9, 2.9 (23) | |
| Of 10 ms | 5.6, 4.9 (36) | | |
| Of 16.7 ms | 4.2, 4.1 (59, 63) | 2.0, 2.1 (58, 60) | |
| Of 25 ms | | 1.8, 2.4 (87) | |
| Clients not aligned | | 2.5, 2.8 (54) | 5.0, 5.6 (110) |
| Three connections | | | 5.1, 5.5 (72, 84) |
| Searches answered at once | | | 4.6, 4.9 (76, 88) |
| A log write per leader | 4.9, 4.6 (44, 46) | | |
| Acknowledgements at once | 4.7, 4.5 (45, 74) | | |
| Followers apply every 50 ms | 4.5, 4.4 (46, 55) | 2.2, 2.5 (48) | |
| All turns on the event loop | | 2.7, 2.4 (49) | |

- **A buy takes three rounds, so the write p99 is three rounds and 8 ms.** 12.5 ms is the longest length that stays under 50 ms. `commit_interval_ms = 20` or `25` trades more.
- The shared log write and the delayed acknowledgements are within the noise. On a shared machine the first removed 7% of the context switches. Both stay, because they save syncs and packets.
- **Followers that apply in batches were not kept.** They saved about 5% of `launch-day` and nothing in `one-cell`, and the read p99 rose by up to 12 ms.
- **Timer slack was not kept.** It removes a third of the context switches, but at most 5% of the CPU time, and `transfer-peak` fell from 829,000 to 789,000 writes/s in one pair.
- **One leading node per cell was not kept.** It should have had a third of the frames, but used 4.4 and 4.8 cores, with a p99 of 47 and 100 ms, in the 2 s after the move.

From a shared machine:

- A lone write's median, at 40 writes/s in three alternating pairs, was 3.4, 3.2 and 2.8 ms on 120ebeba, and 3.1, 2.7 and 2.4 ms with all of the changes.
- An aligned stream keeps a goroutine for its searches. With 100 clients, growing new stacks fell from 1.3% to 0.3% of the profile.

`transfer-peak` seems to have lost 3% to 5%, and we did not find why; other changes lie between these commits too. In transfers per CPU-second on the quiet machine, 5f358099 had 86,500 against 82,400 in one pair.
Three later pairs at scale 0.05 had 66,500 (on a starved host), 93,600 and 92,100, against 89,900, 86,900 and 89,700 for c0341c04.

## The distance to the roofline

`one-cell` took 63 to 79 µs per write on the quiet machine, against a target of 55 and an estimated floor of 27. With 100 clients it took 136 to 156, against 80.

| Share of `one-cell`, on a shared machine | |
| --- | --- |
| Apply, on three replicas | 20% |
| Searches and the index | 15% |
| Client streams: sockets, TLS, decoding and encoding | 13% |
| Scheduler and `sysmon` | 12% |
| Raft, routing, frames and the log | 15% |
| Ledger reads and event streams | 10% |
| Shard reads | 7% |

Apply already prefetches 32 steps at a time, and its largest function has under 4% of it, so prefetching a whole entry was not built. Each of 100 clients still costs every node a socket read and a write
per round, about a third of that profile. Only fewer rounds, or fewer connections per client, would reduce that.

## The ceiling of a cell

**Question.** What saturates first in one cell of three nodes with 8 processors each, under `launch-day`'s mix with 1.5M players? We expected the event loop.
It is 9% of a node at 80,000 writes/s, and 5% on overloaded real machines. The limit was the rule that ended long rounds at 160,000 calls a second, reads included.

One run of 10 s each, on a quiet machine of 32 vCPUs that also ran the generator. The second and third rows also read [the clock without the scheduler](wake-ups.md#a-second-look-at-the-fixed-cost).

| Offered writes/s | Rounds | Cores | µs per write | Write p99 | Elections |
| --- | --- | --- | --- | --- | --- |
| 250,000 | Short | 16.6 | 71 | Refusals; 172 ms in the best second | 10 |
| 250,000 | Long | 14.2 | 57 | 67 ms; 79 in the worst second | 0 |
| 350,000 | Either | 17 to 18 | 58 to 62 | Refusals; about 290,000 writes/s were committed | 6 and 8 |

Now only commands and messages count. At 350,000 the generator took 11 cores and fell behind, so that row is the machine's limit as much as the cell's.

**What stands in the way on real machines** is the CPU time, not a serial stage. There a further write costs 103 to 119 µs, so 250,000 writes/s would need 26 of a cell's 24 cores.
The next limit is a leader's turns, which apply and read serially: about 10 µs per write, or 0.4 cores for each of six shards at that rate (from the profile at 80,000).

In an overload on those machines the loop *waited* 66 to 86 ms at the p99 behind runnable searches, because Go has no priorities. Their goroutines are now bounded.

**`transfer-peak`** made 92,800 transfers per CPU-second in one run on 8 CPUs. Turns and log writes had 56% of the profile, the clients' streams 19%, the event loop 11% and the scheduler 2%.
So no change to the loop could give the missing 48%, and none was tried.

These rounds now apply [only while CPU time is scarce](spare-cpu-rounds.md).
