# What each defense against the three failures gains

## Method

Each patch in `experiments/defenses` removes one defense. It ran alternately with the unpatched build, at the default scale
on a quiet 32-vCPU machine, with the same seed. There is one pair of runs for each row, so only large differences mean
anything. None of these runs had a violation. They are of commit 9533103, before hot keys had a
[rate limit](hot-keys.md).

| Defense | Scenario | Figure | Without | With |
| --- | --- | --- | --- | --- |
| Rejection on facts | `drop-burst` | Worst bystander p99 | 51 ms | 22 ms |
| | | Participants' p99 | 62 ms | 22 ms |
| Per-key queues | `hot-saturation` at 160,000/s | Hot shard p99 | 45 ms | 40 ms |
| | at 320,000/s | Hot shard p99 | 3,572 ms | 71 ms |
| | at 640,000/s | Hot shard p99 | 3,539 ms | 483 ms |
| A lane for the backlog | `backlog` | Worst bystander p99; drain | 84 ms; 2.0 s | 36 ms; 2.7 s |
| Pacing the drain | `backlog` | Worst bystander p99; drain | 311 ms; 2.0 s | 113 ms; 3.0 s |

The run without per-key queues was invalid: the generator lagged by 311 ms at p99, and the host was busy. Its 3.5 s
is an order of magnitude, not a figure.

Without the idempotency record, `retry-storm` at scale 0.005 with 20,000 participants had 115,696 violations after 188,563
duplicate attempts, and told only 198 of the 200 winners that they had won. With it, 2.1M duplicates cause none.

## What surprised us

- **40,000 requests/s on one key does not need the queues.** Up to 160,000/s the shard keeps up, so there is no queue to be
  unfair. Batching does that work. The queues matter only near the ceiling, which is why the ablation uses `hot-saturation`.
- **The drop stays under 150 ms without facts too.** Each region has its own bucket, so a loser costs a hold and two local
  messages instead of one command. Facts halve the latency at this scale; the buckets are what avoid the WAN.
- **Lanes did not show in the requests over the healed link.** Their excess p99 was 1.4 s with one lane and 1.3 s with lanes.
  Both are the time to reconnect and to be retried, and the unpaced backlog is nearly gone by then. We expect lanes to
  show on a slow link, and did not measure that.

## The drain's share of an entry

The backlog gets what live work leaves of a target cost per entry. Every node applies all six shards of its cell, so a
target of 1,024 is 6,144 credits in each 5 ms round, and rounds began to overrun.

| Target cost | Bystander p99 during the drain, by run | Drain |
| --- | --- | --- |
| Unlimited | 311 ms | 2.0 s |
| 1,024 | 36, 113 ms | 2.7, 3.0 s |
| 640 | 24, 25, 28 ms | 3.7, 4.0, 3.8 s |

We chose 640: it is within 10 ms of the 19 ms baseline, and within the 5 s target. About 1.2 s of each drain is reconnection.

A fixed share of 256 messages an entry drained 2M in 3.9 s, at scale 0.01 with a 15 s cut. Three variants of `backlog` took 3.0 to 3.7 s
with the adaptive share under those settings. That is one run each and a small difference. We kept the adaptive share, which falls to the
same 256 under load.

## One budget for the cell

The share above was per shard, although its reason is the cell's total. A backlog to one account therefore drained at a sixth of the rate, 123,000/s. Beside a hot key it
would have fallen to 256 a round, which is 39 s for 2M and breaks G7. And a cell of 12 shards took twice the credits a round.

| Option | Verdict |
| --- | --- |
| A share that grows with the age of the drain | Not built. A long drain on all shards would overrun the rounds |
| A minimum rate per second instead of per entry | Not built. Slow rounds would get larger, on the machines that can least afford it |
| One budget for the shards that a node leads | Not built. It depends on the balance of leaders, and gains only a factor of two |
| One budget for the cell's draining shards, which every node sees by applying them | Chosen. Six draining shards get what they got before |

2M transfers to one account behind a one-way cut, one run each on a host with up to 7 cores of steal time: 1.67M took 12.4 s before (the rest were
[shed](hot-keys.md#hot-keys-behind-a-cut)), and 2.0M took 7.3 s after. An entry has at most 1,536 backlog messages, which is the limit in that run.

### A backlog to four accounts

`backlog-few-accounts` had drained in 4.5 to 8.3 s, depending on the seed. The share per shard was the cause. With it, the queue fell in steps of about 120,000/s, which is 640 credits in each
5 ms round: seed 41 drained 350,000/s and then 115,000/s, and seed 43 drained 230,000/s and then 120,000/s. That fits accounts divided 2:1:1 and 3:1 among the shards; we did not look up their shards.

These runs are of 5490a17 and 5a1faee on a 32-vCPU machine, with `--scale 0.03 --set backlogs.0.duration=14s --set faults.0.duration=15s --set duration=40s`. None had a violation.

| Budget | Seed | Drain, s | Baseline p99, ms | Bystander p99 of the drain's median and worst second, ms | Steal time, cores | Valid |
| --- | --- | --- | --- | --- | --- | --- |
| Per shard | 41 | 8.4 | 59 | 64, 156 | 10.9 | No |
| Per cell | 41 | 3.7 | 24 | 23, 33 | 1.5 | Yes |
| Per shard | 42 | 3.7 | 20 | 24, 27 | 2.0 | Yes |
| Per cell | 42 | 3.6 | 47 | 66, 83 | 10.6 | No |
| Per shard | 43 | 12.0 | 77 | 72, 95 | 10.2 | No |
| Per cell | 43 | 5.7 | 71 | 81, 114 | 9.1 | No |
| Per cell | 43 | 4.4 | 32 | 36, 41 | 1.1 | No |
| Per cell | 43 | 7.0 | 68 | 113, 150 | 6.3 | No |

The generator lagged in the invalid runs, so their latencies mostly measure the host. In the two runs of the cell's budget with little steal time, the worst second was 9 ms above the baseline. That is the p99
of a whole region: the scenario has no probe on a receiving shard, so we have not shown that its own players stay within 10 ms.

## Shrinking entries under overload

`adaptive-entries.patch` adds two things. A transfer queues under its recipient if that gets 5,000 or more a second from the
shard. And an entry's budget falls from 2,048 towards 256 while rounds take over 15 ms, so that the wait moves into the
fair queue. We ran shortened scenarios in the order without, with, with, without, on a machine that had other work.

| | Without | With |
| --- | --- | --- |
| 640,000/s on one account: worst bystander p99 | 385, 713 ms | 147, 229 ms |
| Answers/s to that account | About 370,000, 330,000 | About 280,000, 250,000 |
| Most messages queued | 292,000, 554,000 | 49,000, 115,000 |
| `overload`: committed writes/s | 81,000, 69,000 | 48,000, 86,000 |
| `transfer-peak`: writes/s | 554,000, 544,000 | 564,000, 524,000 |
| `transfer-peak`: p99 | 62, 62 ms | 59, 77 ms |

It protects bystanders far better at twice the ceiling, at the cost of a quarter of that ceiling. It does not help uniform overload,
where smaller entries only lose batching, and these runs cannot show that it is harmless to `transfer-peak`. It is not merged: a rate limit
for each hot key took its place ([hot-keys.md](hot-keys.md)). The two changes were not measured separately.

Uniform overload is in [overload.md](overload.md).
