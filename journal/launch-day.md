# Launch day: a benchmark that uses the product as an integrator does

## The problem

Every built-in scenario met 150 ms on 0328a7b, and a separate generator that followed the client's documentation missed it in all of its workloads.
The built-in load had no sessions, asked for pages of 50, had 200 item types, bought listings by their IDs, and had no viewers, event streams or
monitoring. `launch-day` has all of these; [docs/scenarios.md](../docs/scenarios.md#launch-day) lists the keys.

## Choices in the generator

| Question | Choice | Rejected |
| --- | --- | --- |
| Where is a player's session? | Each active player belongs to one worker, as to one game server, so there is no lock and it works across machines | A map from player to session: a million objects that appeared during the run. Its collections and page faults gave a send lag of 0.6 to 1 s. Now one array per worker, indexed by rank |
| How does no player exceed 20 writes/s? | A minimum interval; a player at its limit is drawn again | Capping the Zipf mean leaves the Poisson peaks. Recipients are still Zipf without a cap |
| What does a buyer search for? | An item type as often as it is listed | The browsers' Zipf: by the rates the popular types sell out in 30 s, and an empty result is a cheap search |
| Why do new listings last for hours? | Buyers take whole listings, so with the minute-long ones of `steady` an aged world would have an empty index | |
| Wallet or whole inventory? | 75,000 whole inventories a second in europe | The first mix had 33,000, and F4 then raised the worst p99 only from 89 to 148 ms |
| Watches | The requests of `Session.WatchDrop`, sent from the workers | 100,000 goroutines |
| Event streams | Checked on arrival: player, order and the running gold balance | Recording them, at several entries for each write |

The generator has one client for each 60,000 requests/s of its peak, not one for each of the hundreds of game servers that its streams stand for. So its
batches are larger than a studio's would be.

## 0328a7b fails it

One run each. `launch-day-cell` ran on separate machines: europe on three of 8 vCPUs, the other twelve nodes on 2 vCPUs each. With every element, europe committed under
5,000 of its 67,500 writes/s, and every second from the first had an infinite p99. The run was stopped after 16 s.

The causes hide each other, so the others ran with the sample catalog, 1.2M players, the drop, and one cause each. The F3 row and the last F1 row are one small cell on a shared machine
(`--node-executable`, `--cluster-version 1`).

| Cause | Added to the control | Worst bystander p99, ms | |
| --- | --- | --- | --- |
| Control | | 89 | |
| F2 | 200,000 viewers | **8,192** | 376,000 requests refused, and the drop's result p99 was infinite |
| F3 | 55,000 item types, at 500 writes/s | **Infinite**; baseline 6,816 | 19 with the sample catalog |
| F4 | 75,000 inventories a second with the default page size | **3,375** | |
| F5 | Region filters, varied searches and searched buys, after 100 s of ageing | **162** | 116 without the ageing. The 200 to 640 ms of the report did not reproduce |
| F1 | Sessions | 145 | No collapse |
| F1 | Sessions, and a node paused for 15 s instead of the drop | **426** | In the second after the resume. No collapse either: these searches named one item type each |
| F1 | The same pause with varied searches, on a small cell at 6,000 writes/s | 87 | 137 without sessions, on a shared machine: no effect |

So F2 to F4 reproduce clearly and F5 mildly. **F1 did not collapse a cell by itself** in these runs; whether it took part in the collapse with every element was not separated.

## From failing to passing

| Step | Evidence | Result |
| --- | --- | --- |
| F1 to F5 fixed ([read-cost.md](read-cost.md) and the index) | The cell on three machines of 8 vCPUs | Still a collapse: baseline 199 ms. Event streams took 14% of the CPU, and when they lagged each decoded the ledger alone |
| One dispatcher of events per node | The same | Baseline 154, worst 893. Every slow second had a garbage collection: 600 ms of CPU to mark, every 2.4 s |
| One catalog per process instead of one per shard; asset totals in dense arrays up to ID 262,144 instead of 4,096; small leaves of the index in slabs | The full scale on 18 machines | Baseline 96, worst 172, again in collections: 200 to 650 ms to mark |
| Index nodes without pointers; inventory rows encoded directly | The same, one generator's view | 100 to 230 ms to mark; worst 182 |
| Accounts with one event stream share their list | The same | The figures in [docs/performance.md](../docs/performance.md#launch-day) |

These steps were measured only in these groups, on machines whose speed varies. The lesson is that a large catalog turned three small per-asset structures into
over a million heap objects, and that the number of objects, not of bytes, sets the length of a collection.

We guessed that mark assists parked the event loop. An execution trace showed 7 ms of assists in a collection and no parking. It showed a machine that is three
quarters busy, tunnel and steal included, and 15 to 50 runnable goroutines while two processors mark. So a collection simply overloads the node for its duration.
Two fifths of all scheduling delay in that trace were searches that the index's writer had woken.

## One cell on one machine

The first version needed more than the 32 cores: the generator lagged by 2 s. One run per row, with 2.4M players until the last two; each row adds to the one above.

| Change | Worst bystander p99, ms | Send lag |
| --- | --- | --- |
| Sessions in arrays, huge pages for the generator, a shared catalog | Infinite | Up to 450 ms in a second |
| `GOMAXPROCS` of 2 for the small regions and 8 for europe, nodes at a lower priority, 3 clients instead of 9, the small regions' buyers cut to 8,000; also 75,000 inventories a second | Infinite | Up to 37 |
| The generator on 10 processors instead of 32 | 409 | Up to 147 |
| The product's later changes above, and a commit round every 20 ms in the small regions (10 ms gave 162) | 139 | p99 14.7: invalid |
| Watches renewed behind the timed requests; all 19.2M players | 688, with 85 CPU-seconds of steal | p99 4.3 |
| Collections wait for the end of a burst; the nodes' niceness 5 instead of 10 | 113, 145, 170 | p99 2.9 to 4.6 |

A burst allocates quickly, so it drew a collection into the drop's first second. A node now starts collections itself when its allocation rate is normal, and the runtime's own goal is
twice as far. That costs about 10 GiB over the 15 nodes. Its gain is not separated from the quieter host of the last row, and the 18 machines ran without it.

## What still fails

- **The aged world.** After 15 more minutes, europe's p99 was 600 to 1,100 ms before the drop, and americas-east refused requests. The nodes used 66 cores instead of 52, and most large ones
  collected about four times as often. We have no profile of that state. The suspect is F7: a default ledger page has 100 entries, which by then lie in tens of stored pages, each read through Pebble's
  cache on the Go heap. Ledger reads already took 4% to 8% of a new world's CPU.
- **One seed in three**, by 20 to 30 ms, in the drop's first two seconds.
- **The pause.** Latency is under 150 ms from the resume on, but took 8 s to stay within 1.5 times its baseline, while leaderships returned and a healthy node was flagged as slow. In an earlier run it took 11 s: two
  handovers of one shard each stalled it for about 400 ms, for an unknown reason, while seven others cost nothing.

## After the economy's new rules

| Build | Where | Worst bystander p99, ms | |
| --- | --- | --- | --- |
| 87e6d77 | 18 machines | 885, 344, 197 | Checked: no violation. Most slow requests were on one machine, whose host withheld 1.1 cores |
| 87e6d77 | The same, the surge | 110 to 310 for the 15 s after it | Not back at the baseline of 85 |
| 1098c38 | `launch-day-cell` | 199, 201, 262 | Against 113, 145 and 170 before |
| 1aa0077 | The same 18 machines | 174, 373, 135 | 53 cores instead of 56 |

We had blamed ledger reads for the aged world, and [made them cheaper](ledger.md#the-size-of-a-page). A profile after about five minutes of trading then had them at 4.6% of the CPU,
and something else at 10.8%: `get_player`, on the event loop. Its new `escrow` list had two rows for each open listing, the busiest players are both the most read and
the largest sellers, and those rows were a third of all allocations. Listings are now in that list only on request. The first aged run predates that list, so it was not that run's cause.

What the profile leaves is flat: the index's changes 16%, system calls 13%, apply 9%, searches 5%, Pebble's iterators 12% of the allocations. In the 373 ms second, only the reads of one
machine were slow, not its writes. That machine did the same in one run before; the cause is unknown.

**The aged world still fails at 1aa0077.** After 15 minutes the nodes used 63 cores, two of them had latencies of 8 s, and 2.9M attempts were refused. Several nodes of
europe and southeast-asia had been flagged as slow, up to 13 times each, and one ended up with no shard. No profile was taken during that run.

Two minutes later, new generators with another seed and no drop ran on the same nodes: baseline 44 ms, worst 58, 49 cores, and ledger reads at 4.3% of the CPU. So the amount of stored history is not the cause.
It is the busiest players' inventories: see [K30](bugs/K30-aged-world-refuses-requests.md).

## Cluster version 4 on separate machines

**Question.** With workers, aligned rounds, packed inventories and early elections, does the full scale keep 150 ms on 18 machines: in a new world, with a machine lost at the drop's peak, and after 15 minutes?
One machine of 32 cores cannot hold the nodes and the generators of that load, and has no real links.

**Runs** at 8418abdb, on 18 nodes and 10 generators of 8 vCPUs, one after another on one world. [performance.md](../docs/performance.md#the-full-scale) has their figures.

| Observation | What is known |
| --- | --- |
| 30 cores instead of 53 | The profile is flat: apply 16%, the index's changes 12%, system calls 10%, searches 9%, the scheduler 7%, ledger reads 5% |
| 182 ms, in second 21 of the first run | One node led three shards after a verdict on its peer, and was slow without an election. The cause was not found |
| 60 changes of leader in that run | All verdicts followed 55 to 65 ms of silence. Most deposed leaders were back within 15 ms, so those elections gained nothing ([fast-failover.md](fast-failover.md)) |
| A baseline of 68 to 83 ms | In the second run one region set it. Two of its three machines lost 10% of their CPU to the host |
| The aged world uses 30% more CPU | Profiles of 8 s on every node have 269 CPU-seconds against 206. Ledger chains through Pebble add 16, the index's removals 8, archived listings 7 and inventories 7. Some ledger pages took over 500 ms |
| The aged world refused writes from second 18 | Our mistake: the data disks had 8 GiB, and three earlier runs had left 4. A node refuses writes when under 1 GiB is free. Use a new world or a larger disk |
| Drop polls have a p99 of 1.3 to 1.5 s | Not profiled. A poll waits for several round trips between regions |

No echo probe ran beside these, so the links' own pauses are unknown. We later noticed that each appended run lists 3M more listings, so the aged world also had up to four times the market.
[time-breakdown.md](time-breakdown.md) has runs without either fault.

## The published figures of cluster version 4

`sunreach bench NAME --seed N`, with the nodes, the WAN emulator and the generator on one otherwise idle machine of 32 vCPUs and 128 GiB.
The third release alternated with this one under the same generator (`--node-executable FILE --cluster-version 3`), with seeds 21, 22 and 23. The scenarios of one full cell use `--one-replica`.
No fault exempts a request, and a second in which over 1% of the requests are refused has an infinite p99. Every run of cluster version 4 was valid, had no violation and sold every copy. Most of the third release's histories were not checked.

| Scenario | Figure | Third release | Now |
| --- | --- | --- | --- |
| `one-cell`: 30,000 writes/s | µs of CPU per write, with its reads | 189, 186, 172 | 68, 66, 60 |
| | Median write | 7.5, 7.6, 7.4 | 15.9, 15.7, 15.5 |
| `launch-day-cell` | Writes per CPU-second | 3,710, 3,783, 3,871 | 9,341, 9,307, 9,538 |
| | Baseline | 72, 65, 64 | 72, 72, 71 |
| | Worst bystander p99 | 266, 143, 92 | 70, 70, 69 |
| | The nodes' memory, GiB | 91, 89, 87 | 42.8, 42.4, 42.7 |

**The goals of 55 µs, 11,000 writes per CPU-second and a p99 of 50 ms are missed.** On a host that withheld several cores, a build just before this one made 7,500 writes per CPU-second.
Under steady load, [longer rounds](aligned-rounds.md) trade the median and the baseline for CPU; a lone write does not wait for one.

The next scenarios alternated with an earlier build of cluster version 4. The last column has one run of a later build, or of this one.

| Worst bystander p99 | Third release | Earlier build | Later |
| --- | --- | --- | --- |
| `launch-day`, a tenth of the scale, seeds 1 to 3 | 1,278 (invalid), 141, 50 | 65, 55, 58 | |
| `stall` | Infinite, 1,737, 1,278 | 99, 105, 109 | 94 |
| `launch-day-cell-kill` | Infinite in all three | 110, 97, 118 | |
| `many-clients` | Infinite in all three, and invalid | 135, 109, **221** | 80 |
| `noisy-neighbor` | 950, 958, 647 | **170, 176**, 82 | 106 |

The misses were in the drop's first second, and during updates of a catalog of 200,000 assets. Each cause has a fix, which only that last column has measured in the whole scenario. The longest failover was 72 to 98 ms.
`noisy-neighbor`'s baseline is 42, and all its heavy callers finished. `launch-day` made 2,800 to 3,200 writes per CPU-second, against the third release's 940 to 1,200.

On 18 machines: **whether it keeps the limit depends on the hosts.** Each row is one run, no request is exempt, and all sold 200 of 200. The nodes used 21 to 24 cores and 70 to 86 GiB.

| Hosts | Run | Baseline | Worst bystander p99 | History |
| --- | --- | --- | --- | --- |
| They withheld 4% of most machines' CPU, and up to half of a few | `launch-day` | 81 | 100 | No violation in the 155M writes of these three |
| | `launch-day-aged` | 85 | 148 | |
| | `launch-day`, with a node killed at the drop's peak | 56 | 94 | |
| They withheld about 15%, and up to 60% | `launch-day` | 176 | **174** | Not checked. Two more runs were invalid, with 205 and 1,606 |
| | `launch-day-outages`, with a power loss | 85 | **393** | No violation in 58M writes. Two earlier builds had none either, but 1,622 and 2,818 while their index caught up |

Only the last row is from this release's index and leader placement; the others are from earlier builds of cluster version 4. In it, 65 of 340 seconds exceeded the limit, and the median second had 115. The failover took 130 ms,
and the 2.06M queued transfers were spendable 8.6 s after the heal. A TCP echo between a cell's machines had a p99 of 160 in its worst second, and of 94 in the aged run.
