# Rounds that lengthen only when CPU time is scarce

**Problem.** At the full scale the machines were 70% idle, while a local write took 23 ms against a limit of 6. [Aligned rounds](aligned-rounds.md) of 12.5 ms saved CPU time that nothing else needed, and a local buy takes three of them.

## What each wait costs

One run per column on a quiet machine of 32 vCPUs, in which the settings alternated every 2 s, twice. The figures are the nodes' cores; a local write's median; and the bystander write p99 in ms.
All rows after the first have no [limit on processors](parallelism.md). No run had a drop, and the populations were smaller than the scenarios'. No history had a violation.

| Rounds | `one-cell` | With 100 clients | `launch-day`: 15 nodes share the machine |
| --- | --- | --- | --- |
| 12.5 ms, aligned, with the limit | 2.1, 2.3; 18, 16; 48, 46 | 3.7, 3.8; 19, 17; 49, 48 | 4.0, 4.5; 16, 14; 47, 44 |
| 12.5 ms, aligned | 2.6, 2.3; 16; 46 | 3.5, 3.7; 17; 47 | 5.4, 5.6; 15, 14; 45, 44 |
| **5 ms, aligned** | 2.5, 2.9; 8.3, 9.1; 20, 23 | 5.6, 6.1; 9.1; 22 | 8.0, 7.7; 8.1, 7.9; 20 |
| 5 ms | 3.8, 3.9; 8.1, 8.4; 21, 22 | 7.3; 8.2; 23, 22 | 10.0, 9.1; 7.7, 7.4; 21, 20 |
| 2.5 ms, aligned | 4.4, 3.7; 5.6, 5.2; 16, 14 | 7.6, 7.7; 6.2, 5.7; 20, 15 | |
| **2.5 ms** | 4.2, 4.5; 4.9, 5.0; 13, 12 | 8.8, 8.6; 5.8, 4.7; 18, 15 | 15.8, 13.7; 5.1; 18, 15 |
| 1.25 ms | 5.9, 6.2; 4.0, 4.2; 12 | 9.2; 5.2, 4.3; 48, 37 | 17.7, 16.8; 4.7, 4.6; 22, 21 |
| As soon as there is work | 7.3, 6.9; 3.9, 4.1; 12 | 9.8, 10.0; 5.2, 4.5; 17, 20 | 18.1, 17.7; 4.7, 4.2; 20, 19 |

On 18 machines of 8 vCPUs, with a round trip of 5 ms, [the switches](../experiments/spare-cpu-rounds/README.md) alternated every 5 s, three times. The hosts withheld 8% to 17% of the time, which is as large an effect as the settings'.

| Rounds | The median second's write p99 in three regions | Cores |
| --- | --- | --- |
| 12.5 ms, aligned, with the limit; without it | 61, 50, 79; 64, 45, 61 | 28.6; 29.6 |
| 5 ms, aligned; not aligned | 55, 35, 55; 52, 41, 45 | 31.3; 28.3 |
| 2.5 ms; 1.25 ms | 55, 34, 49; 44, 39, 29 | 32.7; 33.6 |
| As soon as there is work, with 3; 8 unapplied entries | 65, 48, 34; 73, 40, 37 | 34.7; 35.0 |

In the region whose machines were starved, every setting had 103 to 120 ms.

## The rule

Each node samples its load every 100 ms: the greater of its share of its own cores, and the busy share of the CPUs on which it may run. Steal time counts twice, and other processes' user time 1.5 times.
The lower of two samples counts, because a garbage collection fills the idle processors.

| Interval | Ends above a load of | The shorter one resumes below | Waits that save CPU time |
| --- | --- | --- | --- |
| 2.5 ms | 60% | | None |
| 5 ms | 80% | 45% | Aligned clients, held answers and frames, deferred socket reads, one log write per round |
| 12.5 ms | | 60% | Those, and the limit on processors |

A step up takes 0.2 s, and a step down 1 s. A step down that is undone waits twice as long the next time, up to 32 s, until the load falls by 30%.
Full entries and 200,000 commands a second keep 5 ms as before, so the pace of bulk work and the peak's cost are unchanged. A shard may have 12 unapplied entries while they are small, because 3 would fill in 7.5 ms, which is one commit on a real link.

The nodes of a cell decide alone. That needs no message, so it works beside older nodes, and a starved follower does not slow its leaders' rounds. Clients follow each node's announcements as before.

## Old against new

One pair per row on the quiet machine, old first, with smaller populations and the drop at 6 s of 16. The small regions had no `commit_interval_ms` on either side. All runs were valid and had no violation.
**The new side did not yet weigh other processes 1.5 times.**

| | Median | The median second's p99 | The worst second's | Cores | Cores that the host withheld |
| --- | --- | --- | --- | --- | --- |
| `one-cell` | 15.5 → 5.4 | 46 → 15 | 46 → 19 | 1.8 → 4.6 | 0 → 0 |
| `launch-day` | 17.4 → 15.1 | 46 → 36 | **49 → 93** | 5.9 → 11.0 | 0 → 2.3 |
| `launch-day-cell` | 19.2 → 11.9 | 48 → 31 | 58 → 54 | 10.0 → 13.4 | 0.6 → 0.7 |
| `many-clients` | 20.7 → 23.3 | 49 → 52 | **81 → 130** | 12.4 → 13.2 | 0.2 → 1.4 |
| One cell at 250,000 writes/s | 27.1 → 27.1 | 83 → 80 | 135 → 112 | 15.0 → 15.3 | 1.0 → 0.7 |

`overload` committed 134,000 to 181,000 writes/s while overloaded, and now 167,000 to 204,000. `transfer-peak` made 1,005,000 and 963,000 transfers/s with the old rounds, and 1,044,000 and 1,013,000 with a first version of the rule.

**Where the nodes and the generator share a machine, the drop's second got worse.** The host's noise is one possible cause. The other is that the nodes had filled the machine up to the threshold, and all met the drop at once.
That is why other processes now count 1.5 times: by these runs' CPU figures it should keep `launch-day` mostly at 5 ms, and `many-clients` at 12.5. That is an estimate; the quiet machine did not measure it. On 16 CPUs of a loaded machine, `launch-day` then used the CPU time of fixed long rounds (4.9 and 5.3 cores against 5.4 and 4.1), with tails too noisy to compare.

At the full scale, eda1227e had a median of 12.4 ms, a p99 of 42 and a worst second of 73, on 32 cores, against 24, 85 and 256 for e6c38061. Those were better hosts, and other changes lie between the two, so this is not the rule's own gain.

Later, three alternating pairs each on the quiet machine gave [the published figures](../docs/performance.md#one-machine): `launch-day-cell` at a8459028, `stall` at 3920a53f, `noisy-neighbor` at bb13507e and `many-clients` at e9b72604.
The last had 9 to 13 elections without a fault, and was not run again after [their fixes](elections-in-a-healthy-cell.md). The nodes used 31%, 20%, 86% and 5% more CPU time than c57a456f's.

## What was not kept, and wrong guesses

- **1.25 ms, or no rounds.** We expected the shortest to be best. On one machine they gain under 1 ms of the median and nothing of the p99, for up to 60% more CPU time. On real machines the difference was within the noise.
- **Unaligned rounds of 5 ms** were the first version's middle step. Alignment has the same latency for 17% to 30% less CPU time.
- **Removing the limit on processors.** It added at most 3 ms to a p99 on the quiet machine, and saves up to a quarter. So it stays, but only for an idle node and with rounds of 12.5 ms.
- **Removing the probe for closed loops.** Callers that wait for their answers and saturate a node would get long rounds, lose most of their throughput, and alternate with the load that this frees. This was reasoned, not measured.
- **A send window of 0.3 ms** took 0.7 ms off the median, for 8% more CPU time. `SendWindow` sets it.
- **The log write's delay and the deeper pipeline** had no measurable effect on one machine, whose commits are short. Both changes are for real links, where they were not measured by themselves.
- **Confirming reads ahead of a follower's log write** was not built. It needs another frame per peer and round, and the read p99 is already two thirds of the writes'.
- A leader already sends its entries in parallel with its own log write.

## What stands in the way

On the real machines a commit's median is 6 to 8 ms in every setting, and the client's own round trip is 5. So a median of 12 ms leaves no time for any wait.
A local buy has three commits and two hops between leaders, about 30 ms on those links, and buys are over 1% of the writes. A p99 of 22 ms would need fewer commits per buy, which changes the protocol between shards.
On one machine, `launch-day-cell` has its worst second during the drop, when CPU time is scarce and rounds are long.
