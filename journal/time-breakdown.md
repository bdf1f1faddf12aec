# Where the time goes

**Questions.** At the full scale, are the machines busy, slow in the tail, or waiting, and for what? How far is that from the hardware's limit? What saturates first under more load?
One machine of 32 cores cannot hold that load's nodes and generators, and has no real links.

**Method.** [experiments/time-breakdown](../experiments/time-breakdown/README.md) samples each machine's kernel counters and its node's stage histograms, and probes the cell's links with a TCP echo.
The machines are virtual, with 8 vCPUs, and differ in speed by up to two times. Their traffic passes through tunnels, which use the machine's own CPUs.
The load is open-loop, so a run always takes its 30 s. What can be late is a request, so machines are ranked by the p99 of the writes and shard reads that they received.

## Before the cost work: a97ab28e

`launch-day --scale 1` on 18 nodes and 14 generators. The first run had the report. The tables are from a second one on the same world, which had 6M listings by then and lost its report to a reused coordinator port. No history was checked.

| | Measured | Limit | How the limit is counted |
| --- | --- | --- | --- |
| The nodes' cores | 30.2; 25.5 before the drop | 5.3 | 35 µs per write with its reads: the sum of each component's benchmark on warm caches, with ten index copies |
| Typical local write, at the client | 24 ms | 13 | Two round trips of 6 ms, the echo's typical median, and one fsync |
| Slowest 1% of local writes | 88 ms | About 30 | One of those round trips at the echo's p99, typically 23 ms |
| Worst second's bystander p99 | 152 ms; 193 before the drop | About 80 | The echo's worst second had a p99 of 71 |

The columns of CPU time are shares of the faster 90%'s machines. Their disks were 7% to 8% busy. The recorder chose a machine's interface by its total bytes, so that run's rates of sending are only lower bounds.

| Phase | p99 in ms of half; 90%; the last machine | Computing | Kernel, mostly sending | Withheld by the host | Waiting for the disk | Idle | Why the last was last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Trading, 0 to 10 s | 22; 36; 177 | 16% | 12% | 5% | 0.6% | 66% | Its host withheld 39%, until it gave up its shards |
| Viewers arrive, 10 to 15 s | 22; 30; 38 | 17% | 14% | 3% | 0.4% | 66% | It had taken those shards, and its own host withheld 20% |
| The drop's peak, 15 to 20 s | 22; 36; 89 | 18% | 14% | 3% | 0.5% | 65% | The same machine, with 27% withheld |
| After it, 20 to 30 s | 22; 31; 39 | 17% | 13% | 4% | 0.4% | 66% | The same, with 11% |

One to three more machines led nothing, because their hosts withheld up to 52%.

| What a request waited for in the node, while trading: median; p99 in ms | Write | Shard read |
| --- | --- | --- |
| The event loop | 1.1; 5.5 | 1.1; 5.5 |
| The next round or turn | 3.1; 15 | 2.2; 8 |
| A majority: the commit or ReadIndex | 6.5; 24 | 6.5; 22 |
| The response's write | 0.8; 5.4 | 0.9; 5.6 |
| In total | 11; 39 | 11; 34 |

The other 13 ms of a write are the client's wait for its round, and its own round trip.

**Conclusion.** At this load the machines mostly wait, for the link and for rounds that we chose to save CPU. The tail is slower machines, not more work. The cost is 5.7 times its limit:
8.8 cores are fixed, and each further write costs 119 µs. The profile has apply 17%, system calls and futexes 14%, the index's changes 13%, searches 8% and ledger reads 4%.

### Pushed

The same machines, without a drop, at a rate that rose every 10 s. The world had 12M listings. The generators lagged from 600,000 on, so the run is invalid, and its history was not checked.

| Offered writes/s | Committed | Worst p99 | Cores of 144 | p99 of half; 90%; the last machine | The busiest machine's idle time |
| --- | --- | --- | --- | --- | --- |
| 150,000 | 149,000 | 72 | 27 | | |
| 225,000 | 223,000 | 100 | 36 | 22; 31; 32 | |
| 300,000 | 294,000 | Infinite | 49 | 32; 448; 509 | 14% |
| 450,000 | 416,000 | Infinite | 71 | 229; 606; 702 | 11% |
| 750,000 | 579,000 | Infinite | 81 | | |

**It collapses with two thirds of its cores idle, because three machines have more work.** Europe's three index nodes answer all of its 70,000 searches a second. They send at least 70 to 100 MB/s,
and use 5 cores against their peers' 3. Then the overload sustains itself: a lagging index sends each search to a goroutine of its own and relays it in a unary call, which took 24% of europe's CPU. Saturated nodes also
gave up their shards, until one node led all six of its cell.

## Thirty machines, with a partitioned index: 52ff64e6

**Question.** With a partitioned index, how much of ten times the load do 30 machines carry, and what saturates next?

Cells: two in americas-east, four in europe, two in southeast-asia, and one in each other region. 18 generators, 40M players, 10M listings, no drop. Five hosts withheld 40% to 65% of their machine's CPU throughout.
The generators lagged, so the run is invalid, and its history was not checked.

| Offered writes/s | Committed | Median; worst second's p99 | Cores of 240 | p99 of half; 90%; the last machine | The faster 90%: computing; kernel; withheld; idle |
| --- | --- | --- | --- | --- | --- |
| 150,000 | 149,000 | 106; 180 | 41 | 50; 153; 182 | 17%; 14%; 8%; 60% |
| 300,000 | 296,000 | 215; 533 | 58 | 29; 52; 120 | 24%; 15%; 7%; 54% |
| 450,000 | 443,000 | 279; 1,196 | 72 | 30; 63; 139 | 28%; 16%; 6%; 50% |
| 600,000 | 553,000 | Infinite | 85 | 45; 390; 512 | 31%; 17%; 7%; 45% |
| 1,200,000 | 641,000 | Infinite | 102 | | |

- **The index was still first.** As the load rose, partition nodes answered fewer searches, down to none, and the three whole copies of a region took them all. From 450,000 on, europe's reads took 1 s.
- **Two new mechanisms cost more than they saved here.** The ledger's index by player took 11% of all CPU, probably for the seeding's entries. At 150,000, clients sent 23% of their requests through an entry node, which added 16 ms. Those include remote buys, which is why that row's machines look slow.
- Saturated nodes declared themselves slow in turn: 94 elections.

## After the cost work: 6df278f2

**Question.** What have the changes gained on 18 machines, and does a world of the same size keep 150 ms after 15 minutes?

[performance.md](../docs/performance.md#the-full-scale) has the three runs, whose history was checked. These were other machines than the first table's, some of which had older processors,
so the hardware may explain part of the gain. The tables are from the aged run.

| | Measured | Limit, counted as above |
| --- | --- | --- |
| The nodes' cores | 21.4 | 5.3 |
| Typical local write, at the client | 21.5 ms | 10; the echo's median was 4.6 |
| Slowest 1% of local writes | 65 ms | About 23 |
| Worst second's bystander p99 | 148 ms | About 100; the echo's worst second had 94 |

| Phase | p99 in ms of half; 90%; the last machine | Computing | Kernel, mostly sending | Withheld by the host | Waiting for the disk | Idle | Why the last was last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Trading | 21; 27; 60 | 15% | 10% | 4% | 0.3% | 70% | Its host withheld 47%. It kept its shards, while one of its two peers led nothing |
| Viewers arrive | 20; 29; 55 | 15% | 11% | 5% | 0.3% | 69% | The same |
| The drop's peak | 21; 30; 63 | 16% | 11% | 6% | 0.4% | 67% | The same, with 43% |
| After it | 21; 27; 92 | 15% | 10% | 4% | 0.3% | 71% | The third machine of that cell, which had the worst second. The cause is unknown |

A machine sent 33 MB/s, and its disk was 5% busy. A write waited 2.0 ms for the event loop, 2.6 for its round if it missed one, 5.6 for its commit and 0.9 for its response; the p99 of the sum was 34.

- **Age now costs 10%:** 19.3 cores in the warm-up's first minute and 21.2 in its last, while the listings grew from 3.5M to 3.7M. The ledger's index takes 1.1%.
- **The 15 minutes had 137 changes of leader,** handovers included, on hosts that withheld up to half of a machine.
- **The cost is four times its limit, and the profile is flat:** apply 19%, system calls and futexes 15%, the index's changes 8%, searches 8%, shard reads 8%, the scheduler 7%, clients' streams 11% and ledger reads 4%.
  The limit assumes warm caches. A round of 12.5 ms gives each shard about 50 writes, and the caches do not survive until the next.

## Thirty machines again: 6a7a17fc

**Question.** With half of a region's nodes holding the whole index, what saturates next?

The same layout and load as before, on other machines, of which three to five lost 30% to 50% to their hosts. The send lag's p99 was 11 ms, so the run is invalid, and its history was not checked.

| Offered writes/s | Committed | Median; worst second's p99 | Cores of 240 | p99 of half; 90%; the last machine | The faster 90%: computing; kernel; withheld; idle | MB/s sent |
| --- | --- | --- | --- | --- | --- | --- |
| 150,000 | 149,000 | 99; 143 | 29 | 23; 48; 83 | 10%; 12%; 10%; 67% | 13 |
| 300,000 | 296,000 | 139; 270 | 44 | 24; 62; 173 | 16%; 14%; 10%; 61% | 26 |
| 450,000 | 444,000 | 114; 174 | 56 | 23; 41; 147 | 21%; 14%; 8%; 56% | 40 |
| 600,000 | 591,000 | 195; 1,360 | 71 | 30; 57; 154 | 27%; 16%; 7%; 50% | 55 |
| 750,000 | 728,000 | Infinite | 85 | 42; 243; 371 | 32%; 17%; 8%; 42% | 69 |
| 900,000 | 849,000 | Infinite | 100 | 127; 1,442; over 1,400 | 36%; 18%; 8%; 38% | 74 |

## A power loss and a five-minute partition at the full scale: d2557856

**Question.** Does the full scale keep its promises when a machine loses its unsynced writes at the drop's peak, while 2M transfers queue behind a real partition? Does the same commit keep 150 ms new and aged?
One machine can neither hold that load nor drop a page cache.

The hosts were far more loaded than before: in a test of 6 s with three busy processes, eight of the 28 machines lost 1 to 3 cores.

| Run | Baseline; worst bystander p99 | Result |
| --- | --- | --- |
| `launch-day` | 170; 1,606 | Invalid: a generator lagged by 1 s. We then replaced the three generators and three nodes whose hosts had withheld most |
| `launch-day`, in a new world | 176; 174 | Valid, and not checked. **It misses 150 ms,** also before the drop |
| `launch-day-outages` | | Lost to our own mistake: the node's configuration had been unpacked without an fsync, so the power loss emptied it. Restarted after 10 minutes, the node was ready in 69 s |
| `launch-day-outages`, in a new world | 164; 1,622 | Valid. No violation in 58M writes and 40M players, 200 of 200 sold, a failover of 114 ms, and 2.06M transfers spendable 11.5 s after the heal |

Some region exceeded 150 ms in 52 of that run's 340 seconds. Most were in americas-west and southeast-asia, with up to 406 ms, where nodes kept declaring themselves slow ([slow-nodes.md](slow-nodes.md)).
From 7 to 13 s after the heal, europe's searches took up to 1.6 s while its index caught up, which no run at a tenth of the scale had shown. Its writes stayed under 130 ms then.
The heal came 1.3 s after its declared time.

## Thirty machines with the drop and a power loss: 0570bce5

**Question.** With index backlogs applied in parallel, and starved nodes giving up their shards, how much load do 30 machines carry? Do they keep every value through a drop of 4M requests and a power loss at its peak?

The same layout on other machines, some with older processors. Three nodes lost half of their CPU or more to their hosts, and europe's generators lagged by 20 ms or more at every rate, so both runs are invalid.
This build could starve searches on a saturated node, which eaf6b246 has since fixed.

| Offered writes/s | Committed | Median; worst second's p99 | The worst outside europe | Cores of 240 |
| --- | --- | --- | --- | --- |
| 150,000 | 149,000 | 110; 154 | 154 | 31 |
| 300,000 | 296,000 | 225; 434 | 236 | 46 |
| 450,000 | 443,000 | 197; 487 | 95 | 62 |
| 600,000 | 581,000 | Refused searches | 168 | 84 |
| 750,000 | 709,000 | Refusals | Refusals | 110 |
| 900,000 | 829,000 | Refusals | Refusals | 123 |

**It gained nothing over the previous run.** The starved nodes now led no shard for most of the time, but their peers then had more to do: whole copies of the index reached 5 cores at 750,000.

The second run had 300,000 writes/s, a drop of 4M requests in 10 s, and a power loss in europe 2 s into it. It sold 200 of 200 and refused no bystander, and the history of both runs had no violation in 57M writes.
Its worst p99 was 598 ms, and 2,753 for the probe on the drop's shard.

| Phase | p99 in ms of half; 90%; the last machine | Computing | Kernel, mostly sending | Withheld by the host | Waiting for the disk | Idle | Why the last was last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Trading | 22; 28; 44 | 17% | 14% | 2% | 0.4% | 67% | Unknown. Two starved machines led nothing |
| Viewers arrive | 21; 45; 481 | 19% | 15% | 2% | 0.4% | 64% | One of those had taken shards back in a quiet spell, and then lost 66% |
| The drop and the power loss | 22; 69; 246 | 22% | 16% | 3% | 0.4% | 58% | The other, with 53% withheld, was in the cell that lost power. It had to vote for every write (K49), and led shards again |
| After it | 22; 54; 508 | 20% | 15% | 3% | 0.4% | 62% | The same |

## The full scale again

**Question.** Now that starved nodes give up their shards and the index paces its catch-up, do 18 machines keep 150 ms: new, through those outages, and aged?

Other machines, whose hosts were as loaded: six of the ten generators lost about as much CPU time as they got. We left out the aged run, because the new world had already missed the limit.

| Run | Baseline; worst bystander p99 | Seconds over 150 ms | Changes of leader | Result |
| --- | --- | --- | --- | --- |
| `launch-day`, 8071e1a0 | 117; 205 | | 31 | Invalid, with a send lag of 13 ms. 21.0 cores |
| `launch-day-outages` on that world | 67; 2,818 | 79 of 340 | 432 | No violation in 64M writes. A failover of 45 ms; spendable after 11.5 s. The catch-up was worse than before |
| `launch-day-outages`, ed6f5ba3, in a new world | 85; 393 | 65 of 340 | 418 | No violation in 58M writes. A failover of 130 ms; spendable after 8.6 s. The catch-up delayed no search |

The difference between the last two is [a backlog that was copied at each of its steps](search-index.md#a-catch-up).

**Giving up shards did not bring the limit within reach on such hosts.** The seconds over it did not fall, and leaders changed five times as often. The machines differ between the runs, so this neither shows nor excludes a gain.
In the last run the median second's worst region had a p99 of 115 ms. Even the faster half of the machines lost 14% of their CPU during the partition, and a TCP echo between a cell's machines had a p99 of 160 ms in its worst second.

## What stood in the way at cluster version 4

| Obstacle | Measurement |
| --- | --- |
| The slowest host sets the worst second, at any load | In every run the last machine had lost a third to two thirds of its CPU, while half of the machines had a p99 of 21 to 24 ms. Such a node gives up its shards after 1 to 4 s, and a cell of three cannot spare it while another node is down |
| CPU per write | Each further write costs 94 to 105 µs in the nodes, and about 30% more in the rest of the machine. So 1.5M writes/s need over 200 of the 240 cores, evenly spread and with nothing withheld. Nodes saturate at about 5 of their 8 cores, so that load needs **about 60 such machines, by extrapolation** |
| Whole copies of the index fail first | At 750,000 writes/s they used 4 to 5 cores against the partitions' 3. Each applies every change of the world, and merging pages from partitions would cost more ([index-partitions.md](index-partitions.md)) |
| Bytes | A write with its reads sends 2.7 KB |

## A search per write, and 10M listings

**Questions.** With `busy-market`'s traffic on 18 machines and enough generators for a valid run, where does a request wait? What do the rounds and the processor limit each cost there?
What do a lost index node, a slow one and a heal cost? One machine holds neither that load nor real links.

### Before the tail work: e6c38061

18 nodes and 14 generators, each of which used under one core. The first run was invalid, with a send lag of 10.1 ms, so we replaced one generator's machine. The three runs below are valid. Their history was not checked.

| `busy-market` | Measured | Limit | How the limit is counted |
| --- | --- | --- | --- |
| The nodes' cores | 24.6 | About 6 | As above, with the additional searches |
| Typical local write, at the client | 24 ms | 12 | Two round trips of 6 ms, which is what a commit took on healthy machines |
| Slowest 1% of local writes | 85 ms | About 50 | One of those round trips at the echo's p99, which was 44 ms in the worst of a typical five seconds |
| Worst second's bystander p99 | 190 ms; 256 before the drop | About 115 | The echo's worst second had 107 |

| Phase | p99 in ms of half; 90%; the last machine | Computing | Kernel, mostly sending | Withheld by the host | Waiting for the disk | Idle | Why the last was last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Trading | 32; 80; 195 | 18% | 12% | 11% | 0.6% | 59% | Its host starved it for a second, and it gave up its shards only afterwards |
| Viewers arrive | 25; 41; 92 | 18% | 11% | 9% | 0.5% | 62% | It led its whole cell, answered searches, and lost 18% |
| The drop's peak | 23; 59; 173 | 19% | 11% | 8% | 0.5% | 62% | It took shards back while it lost 19% |
| After it | 32; 48; 85 | 18% | 12% | 9% | 0.6% | 60% | Its host withheld 22% |

Four or five more machines led nothing, because their hosts withheld 15% to 63%. Inside a node a write took 11.2 ms: 1.4 for the event loop, 2.9 for its round if it missed one, 6.3 for its commit and 0.9 for its response.

**The waits that we chose.** One run of 120 s without the drop, in which eight settings alternated every 5 s, three times. The p99s are of writes, in the median second. Five of europe's six hosts were starved.

| Rounds | Processor limit | americas-east; americas-west; oceania | europe | The nodes' cores | Kernel time |
| --- | --- | --- | --- | --- | --- |
| 12.5 ms, aligned | On | 61; 50; 79 | 103 | 28.6 | 15% |
| 12.5 ms, aligned | Off | 64; 45; 61 | 120 | 29.6 | 16% |
| 5 ms, aligned | Off | 55; 35; 55 | 114 | 31.3 | 18% |
| 5 ms | Off | 52; 41; 45 | 108 | 28.3 | 15% |
| 2.5 ms | Off | 55; 34; 49 | 110 | 32.7 | 18% |
| 1.25 ms | Off | 44; 39; 29 | 108 | 33.6 | 19% |
| None | Off | 65; 48; 34 | 111 | 34.7 | 19% |
| None, with eight entries in flight | Off | 73; 40; 37 | 109 | 35.0 | 19% |

Short rounds gain 10 to 25 ms where a machine has CPU to spare, and nothing on a starved one. The limit's own effect is within the hosts' noise.

**Faults.** One run of 140 s, in which the echo's worst second had 368 ms.

| Event | Worst p99 | Cause |
| --- | --- | --- |
| A node of europe is killed at the drop's peak | Writes 672 ms, then 180 to 270 for 10 s | A starved follower won half of the dead node's shards |
| A collection on a busy index node | Searches 1.2 to 3.4 s, in seven seconds | The node refused them, and they were retried late. One of those nodes lost no CPU to its host |
| An index node is paused for 300 ms of every second | Writes 190 ms, searches 315 | |
| Oceania is isolated for 90 s | Its searches 414 to 434 ms, from 10 to 23 s after the heal | They waited for their tokens |
| Any region's leaders are slow | Searches in all other regions 100 to 290 ms | The same |

**Conclusion.** The machines mostly wait, but the tail has three other causes than the rounds: a leader on a starved host, searches that wait for a token, and searches that stay with one copy of the index while it is slow.

### After the first changes: eda1227e

Other machines, on better hosts. One valid run of each, with no history checked. Those faults now had a worst second of 147 ms, which was a starved leader, and 67 ms in the second of the kill. The heal showed in no second.

| Offered writes/s, with as many searches | Committed | Median; worst second's p99 | Cores of 144 |
| --- | --- | --- | --- |
| 150,000 | 149,000 | 54; 85 | 29 |
| 225,000 | 223,000 | 65; 114 | 36 |
| 300,000 | 296,000 | 102; 137 | 43 |
| 450,000 | 438,000 | Europe refused searches | 59 |

At 450,000 europe's six machines had 1.2 to 2.6 idle cores of 8, and the three with a whole index had the fewest. Its writes stayed under 330 ms, and the overload ended within 2 s of its cause. Nothing crashed or hung.
Half of those three's searches came through the relay. [The client has changed since](search-routing.md), and that load was not run again.

### Old against new on the same machines

Two worlds shared the 18 machines, one of c57a456f and one of the new code, and took the load in turn. 13 or 14 generators. Every run was valid. "Withheld" is the share that the worst of the 18 hosts took during the run.

| Run, in order | Median write | Write p99 | Median second | Worst second, before the drop too | Seconds over 150 | Cores | Changes of leader | Withheld | The echo's worst second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| c57a456f | 20.7 | 60 | 63 | 145 | 0 | 24.1 | 7 | 35% | 72 |
| 9d1cba77 | 14.7 | 70 | 95 | **254** | 2 | 32.6 | 63 | 25% | 110 |
| c57a456f | 22.3 | 58 | 64 | 108 | 0 | 27.8 | 4 | 20% | 103 |
| 9d1cba77 | 14.7 | 156 | 79 | **283** | 2 | 33.9 | 13 | 27% | 85 |
| c57a456f | 21.3 | 59 | 63 | 117 | 0 | 26.6 | 2 | 33% | 63 |
| 9d1cba77 | 13.2 | 48 | 51 | 72 | 0 | 34.9 | 14 | 13% | 24 |
| 9d1cba77, `-heal` | 14.2 | 51 | 53 | **303** | 4 of 350 | 36.2 | 194 | 26% | 210 |
| c57a456f, `-heal` | 22.0 | 77 | 79 | **1,360** | 43 of 350 | 29.1 | 147 | 26% | 544 |
| 4378cadd | 13.7 | 44 | 48 | 88 | 0 | 34.0 | 16 | 15% | 78 |
| c57a456f | 21.8 | 62 | 74 | **180** | 2 | 27.0 | 14 | 51% | 170 |
| 4378cadd | 13.7 | 43 | 46 | 123 | 0 | 34.0 | 28 | 15% | 52 |
| c57a456f | 21.3 | 67 | 95 | **262** | 3 | 27.2 | 23 | 16% | 96 |
| 4378cadd | 14.1 | 44 | 47 | 85 | 0 | 33.7 | 20 | 22% | 50 |
| c57a456f | 21.8 | 69 | 76 | **606** | 3 | 27.4 | 13 | 54% | 106 |
| 4378cadd, `-heal`, with a silent node | 13.8 | 44 | 47 | **463** | 12 of 350 | 36.4 | 238 | 24% | 629 |
| 4378cadd, `-heal` | 14.9 | 57 | 55 | **246** | 2 of 350 | 36.8 | 319 | 28% | 499 |
| 4378cadd, `-heal` | 13.4 | 42 | 46 | 110 | 0 of 350 | 36.5 | 176 | 25% | 365 |

Every history was checked, on one replica of each shard, and had no violation: 84M writes of 9d1cba77 and 188M of 4378cadd. The old world had stopped before the last three runs, so `-heal` has only one old run.
In the run of 463 ms, the echo within both american cells had a p99 of 130 to 400 ms in most of the slow seconds, with little steal time; the lost node's own region had 176. The 246 ms were the second of the kill, whose cause we did not trace.
No heal cost more than 84 ms. The drops of these runs sold 190 or 191 of 200 on both releases: oceania was isolated with its share.

**The first three pairs favoured the old code.** In the run of 254 ms, a generator's host was starved too, and we then replaced that machine. In that of 283, a healthy node counted as busy because of its short rounds, and left three shards
on a starved peer. [That is fixed](slow-nodes.md#leaders-on-the-fastest-hosts) in 4378cadd. **The hosts were worse during two of the last three old runs,** so those pairs overstate the gain in the worst second. The median write improved in every pair, and the median second in all but the runs of 254 and 283 ms.

The first run of 4378cadd, counted as above:

| | Measured | Limit |
| --- | --- | --- |
| The nodes' cores | 34.0 | About 6 |
| Typical local write, at the client | 13.7 ms | 8; the echo's median was 4.0 |
| Slowest 1% of local writes | 44 ms | About 19; the echo's p99 was 15 in the worst of a typical five seconds. About 35 for a buy's three commits |
| Worst second's bystander p99 | 88 ms | About 80; the echo's worst second had 78 |

| Phase | p99 in ms of half; 90%; the last machine | Computing | Kernel, mostly sending | Withheld by the host | Waiting for the disk | Idle | Why the last was last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Trading | 16; 21; 22 | 21% | 20% | 2% | 0.9% | 56% | Its host withheld 14%. One that lost 46% led nothing |
| Viewers arrive | 15; 19; 31 | 24% | 21% | 1% | 0.9% | 54% | It led its whole cell, for two slower peers |
| The drop's peak | 16; 28; 31 | 24% | 21% | 1% | 0.8% | 53% | More work: it was in europe, and had a whole index |
| After it | 17; 42; 53 | 23% | 19% | 2% | 0.7% | 55% | The same, on another machine |

Inside a node a write took 7.4 ms: 0.5 for the event loop, 1.4 for its round if it missed one, 4.2 for its commit and 1.2 for its response.

### What stands in the way

| Obstacle | Measurement |
| --- | --- |
| A host that starves a leader without warning | It sets nearly every second over 100 ms. The shards leave after 0.3 s or more, which is over 1% of that second's requests. In those runs the echo's worst second had up to 210 ms |
| The network's own stalls | The echo's worst second had 365 to 629 ms in each run of 350 s. No placement hides a stall of all of a cell's links |
| A node that is lost at the drop's peak | That second had 110, 176 and 246 ms in its region, with failovers of 87 to 129 ms. |
| A write's p99 is a buy's | Buys are over 1% of the writes, and take three commits and two hops between leaders. 22 ms needs [another protocol between shards](spare-cpu-rounds.md#what-stands-in-the-way) |
| A write's median | Two round trips take 8 ms of the 13.7. Rounds shorter than 2.5 ms gained under 1 ms |
| Whole copies of the index | At three times the load their machines have 1.2 to 1.6 idle cores of 8 |
| Packets | Short rounds raised the kernel's share, from 11% to 20%, and a host withholds more from a machine that asks for more |
