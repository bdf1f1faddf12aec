# Dividing a node between callers

Unless stated, a figure is from one run on 8 cores of a shared machine: one cell with `launch-day`'s mix at 6,900 writes/s, and the generator on the same cores.

## Problem

The load shedder counted requests, began after 200 ms, and refused everyone alike. A shard's queues are fair between keys, but a job has another key in each request.
With default client options, a third of a million rewards and of 100,000 logins failed, and bystanders were refused too.

The [unreleased work](../experiments/shard-workers/README.md) told a job from a surge by arrival rates, and gave jobs a fixed rate. It took a failover for a job, and a slow job for a surge.

## Design

[docs/overload.md](../docs/overload.md) has the rules. The reasons:

- **Bound the running cost, not a rate.** By Little's law that bounds the wait of a new request, whatever the machine. A caller that is mistaken for a job still gets the capacity that is left.
- **Dynamic thresholds instead of a fair queue in front of a full pool.** With a full pool, a bystander would wait for the job's next completion, a whole commit round.
  A threshold that is a multiple of the free capacity keeps the pool from filling, and needs no queue on the common path: one mutex for each batch, and a few additions for each request.
- **A flow is a connection,** because the heavy game server often has the bystanders' token.
- **Charges expire.** A request that waits for an election or another region would otherwise block its flow's other shards.
- **Requests become bulk work, and flows do not.** A flow that stays in a slow class until its queue is empty never leaves it, if its ordinary rate exceeds that class's.
- **The client holds a job's excess.** A node cannot hold a million requests, and a refusal for each is work. The default timeout then has to count from the job's progress.
- **Late retries are bulk work** (K31). They are served, and new calls do not wait behind them.

## What the runs showed

The worst bystander p99 in ms, against a baseline of 21 ms, or of 44 ms with aligned rounds in the last column. The first column had a second region, and a baseline of 68 ms.

| Caller | Before | First version | With the client's usual count, and searches timed | With aligned rounds |
| --- | --- | --- | --- | --- |
| 1M rewards at once | 337,235 failed; bystanders refused | 145 | 34, in 5 s | 71, in 32 s |
| 100,000 logins at once | 32,176 failed; 1,606 | 73 | 24 | Overlapped the searches |
| 8,000 costly searches | 1,497 failed; bystanders refused | 1,409 | 244 | 242 |
| 1,000 mints of 1,000 items | 295 | 57 | 28 | Overlapped the searches |
| 100,000 rewards, 8,192 in flight | 77 | 91 | 35 | 87 |

A million rewards at once also all succeeded with the default options of the TypeScript client (179 s) and the C# client (61 s), on cores that builds were saturating.

One valid run of `noisy-neighbor` on a quiet machine of 32 cores, at 78a33244, had a baseline of 48 ms:

| Callers | Worst bystander p99, ms |
| --- | --- |
| Rewards in a closed loop, transfers, inventory pages, trade offers, nested catalogs, compensations | 47 to 52 |
| Logins, inventory filters, resumed streams | 65 to 78 |
| A million rewards at once, in 9 s | 87 |
| Ledger pages, statuses, item histories, unique mints | 82 to 92 |
| Searches and market reads, which overlapped | 107 |
| Exports of the ledger and of shards, which overlapped | 135 |
| Freezes | Some timed out. They lasted into the catalog updates |
| Eight catalog updates of 20,000 assets | **877**; the run had 59 elections. The profile is in [K53](bugs/reports-6-K53-large-catalog.md) |

After [the catalog's rewrite](catalog-updates.md) and other work, one valid run at 88d0fab9 had a baseline of 46 ms, and every caller finished:

| Callers | Worst bystander p99, ms |
| --- | --- |
| Thirteen callers, the freezes (2.4 s), searches and ledger exports among them | 45 to 54 |
| Shard exports, unique mints, resumed streams, statuses | 56, 60, 61, 62 |
| A million rewards, logins, catalog updates | 84, 89, 94 |

In the first run, most callers missed the target of 15 ms over the baseline. In the runs on 8 cores, a job's worst second was mostly its first, in which it competes as an equal.
Capping a flow that dominates a pool would shorten that, but a region's only game server dominates it too. That was not tried.
One run of `stall` on the same machine had 87 ms and no refusal.

Before exports were paced and statuses scanned one at a time, 16 ledger exports gave bystanders 274 ms and 48 statuses 623 ms, on 8 cores. With those changes and one region, they gave 47 and 152 ms against a baseline of 48, and costly searches 49 ms.

Wrong guesses:

- **A leaderboard is a small read.** Each runs on a goroutine of its own, and 16,000 leaderboards and price histories at once gave bystanders 88, 182 and 97 ms on one cell with 8 cores. At 16 units in the live pool they gave 244, 94 and 58.
  At 8 units in the pool of scans they gave 47 three times, against a baseline of 46, and took 0.4 to 1.8 s instead of 0.2.
- **An operator's actions can simply wait.** At 33 units each, a node started 200 freezes a second, because each waits for every region. Their clients timed out, since only a refusal extends a timeout. They now cost 9, and a large backlog of them is bulk work. 2,000 and 10,000 freezes at once then finished in five regions, in 6 and 21 s on busy cores.
- **The queue delay shows a saturated CPU.** It read 2 ms while searches filled every core, and rose 100 ms later. By then the pool had grown 2.4 times. It now grows only while requests complete.
- **A correction by real cost is enough.** The cheap searches of a batch end first, and lowered the charges of the costly ones. A search now counts as at least half of its estimate, and costly ones share the small pool of scans.
- **A pool of 40 ms keeps the goodput.** At three times the capacity of three cores it served 109,000 writes/s, against the shedder's 186,000. With 150 ms while nearly all load is overloaded, another pair of runs gave 117,000 against 111,000.
- **Every request that has waited 100 ms is bulk work.** On a saturated node, ordinary traffic then had a p99 of 450 to 750 ms, where the shedder's first seconds had 110 to 390 ms. Only a large backlog becomes bulk work now.
- **A constant threshold for the bulk rate.** Aligned rounds raised the idle queue delay above it, and jobs stayed at the minimum rate. It is now relative to the usual delay.
- **A constant window in the Go client while it has a backlog.** With 4,096, a job kept 100,000 writes/s live for as long as it was being submitted. A smaller constant would trap a busy game server, so the window follows the client's usual count.
- **Searches can share the class of point reads.** On 18 machines at twice the full scale, searches filled the live pool, and writes waited 450 ms behind them: all game servers have one token, whose share
  stopped every class at once. A queue of their own and a smaller share were not enough for costly searches on many connections: see [studio-workloads.md](studio-workloads.md#searches-stalled-writes).
