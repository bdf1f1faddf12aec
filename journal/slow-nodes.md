# Slow and recovering nodes

## Problem

On separate machines the bystander p99 rose from 45 ms to 100-380 ms for seconds or minutes, with no fault, or long after one.
The runs here are one region of full scale: two cells on six 8-vCPU machines, 17M players, 63,000 writes/s and 151,000 reads/s.
A small program beside each node logged the round trip to another machine, the time of an fsync and the overshoot of a sleep.
It separated three causes. Each figure is from one run, and the hosts' other load varied between runs.

| Cause | Evidence |
| --- | --- |
| A machine loses CPU to its host | 19% to 41% steal time on one machine, and 78% to 84% of the slow requests on the shards that it led |
| Bulk transfers fill the network's queues | The round trip of a recovering machine rose from 3 ms to 200-600 ms while it received snapshots, log and search feeds |
| A machine's network stops for 40 to 100 ms | The round trip rose in both directions at once, with no slow cycle in the node |

## A slow leader

Raft's timeouts are for nodes that stop. A node that takes 20 ms longer for everything misses none, and a local buy visits it up to six times.

Options:

- **Compare commit latencies.** A node that leads nothing has none, so it could not tell when to come back. Not built.
- **Read steal time.** It misses a slow network, and the event loop would no longer be deterministic. Not built.
- **Compare round trips to a quorum.** Frames already carry the sender's clock, and the two one-way means of a pair add up to a round trip
  whatever the clocks' offset. If one node is slow, its best round trip is high and its peers' is not. Chosen.

With 5 to 25 ms added to everything that one machine sends, in `steady`:

| | Median p99 of a second | Worst |
| --- | --- | --- |
| It keeps its two shards | 149 ms | 152 ms |
| It gives them up | 57 ms | 72 ms |

It noticed within 3 s. The rule cannot help a cell with two slow machines, nor a stall shorter than 2 s. A node that leads a hot key also
answers late, and moving that key would only move the delay, so a node that sends most of its cell's entries is never taken for slow.

## Recovery traffic

A rate limit of 80 MiB/s did not bound the queue, because these machines carry about 70 MB/s. Bytes in flight do, whatever the bandwidth:
snapshots went from 4 MiB to 512 KiB per node, and a follower's catch-up from 4 MiB to 512 KiB per shard. The round trip still reached 240 ms until
the search feeds' snapshots were paced too ([change-feeds.md](change-feeds.md)).

A rebuilt node was also given leaderships back as soon as one shard was loaded, while it received the others. It now waits for all.

A drop with a power loss and a wiped machine had a worst p99 of 158 ms before these changes and 72 ms after them, together with the paced feeds and the
lighter event loop. A run in between, with only the smaller windows, had 377 ms; one of its machines showed 19% steal time a minute later, which is how we found the first cause.
A cell that has lost a machine remains exposed: every commit needs both of the others, so a stall of either shows. At full scale on 15 machines that gave 193 ms.

## Stalls of the network

Wrong guess: that the store's bursts of writes held up the virtual machine's I/O thread. Writing 64 MiB at full speed, with or without
syncs, caused no stall, and neither did touching new memory. *Freeing* memory did: each `munmap` of 256 MiB stopped the network for 42 to 95 ms,
eight times out of eight. The guest reports free pages, and the host takes them back. A node frees memory when the Go runtime returns some, and when the
store deletes cached files. Not every stall in a loaded run followed such a report, so this is one cause and not the only one.

## Partial faults

Real machines showed four gaps in that rule. A node that lost only its links to other regions kept its shards. A second slow node was ignored for 30 s, because only one node of
a cell could avoid leading. Loss and repeated pauses never filled four consecutive windows. And a margin of 3 ms flagged healthy nodes 19 times in 42 minutes.

`engine/health` now has both the pings and the comparison, and gives one ordered condition. Leadership, routing, feeds and clients all follow it. The transport keeps its own
timeout for a silent connection, and a feed its check for a stalled shard: those concern one connection, not a node.

- **Severity instead of exclusion.** A leader hands over to any peer with a better condition, so two faults in a cell no longer block each other.
- **Stalls beside the mean.** A quorum of paths, window by window, misses loss: the two paths rarely stall in the same window. Each path now has a decaying sum, and the quorum is taken of the sums.
  A stall is a delay that rises *and falls*, so a clock step is none.
- **A detour.** A node that alone has lost a region sends through a peer. The peer offers that only after 3 s of answers; otherwise the first node to notice a heal would make the others look disconnected.
- **Stepping down.** Behind a bandwidth cap the followers lag, and handovers were still going on after 3 s. From 200 ms the leader steps down instead.
- **Clients** get the verdict in each response. Measuring latency in the client was the alternative, but it cannot see a lost route, and needs requests to the slow node to learn that it has recovered.

Wrong guesses, each found by a test or a run:

- A limit of 200 ms made one pause of 300 ms move leaderships. It is 350 ms, so a series of such pauses is found at the second.
- Adding both directions of a path counted one pause twice, as did recording it in the window before the frames that it had delayed.
- A pause of the whole cell blamed whichever node had frames in flight. Each node now adds its own pauses to its paths.
- A stall during a state transfer only did not renew the condition's timeout. It stayed in the sum, so one small stall before or after it flagged the sender. Three more bytes in a report were enough to show that in a test. That part of the sum is now subtracted.
- With the sum capped at 600 ms, a node that paused for 500 ms every 4 s was not found on a saturated machine: its peers' sums were above a third of the cap. The cap is now per stall.

Detecting loss takes two retransmission timeouts on every path. In the simulator, with 60 frames a second on a path, 3% loss was found within 5 s, but not always within 3, and 10% within 3 s.

**On real machines** (15 nodes, scale 0.15, one run of `slow-node` at cde35c6), the node at fault was found after 1.6 s with a delay of 15 ms, 1.0 s with 100 ms, 3.4 s with 5% loss, 1.8 s with
pauses of 500 ms, and 1.6 s without its outside links. No other node was flagged in the first seven minutes. **The run missed 150 ms:** its worst second had 5.1 s, and even seconds before the first
fault had up to 0.9 s, so the one generator machine was probably saturated. But it showed a real mistake. With one node recovering and a second slow, the third led all six shards, and nearly all slow requests were its reads.
A first backoff now ends when a peer has a fault. That change has only been simulated.

## Slowness that the load causes

The comparison assumes that a slow node has a slow machine. On 18 and 30 real machines under overload, each node of a cell measured as slow in turn, handed its shards on and began a backoff,
until the last led all six. After a surge the backoff still ran for 15 s to 4 minutes (K31).

| Option | Verdict |
| --- | --- |
| The backoff ends when the cell's log volume is a quarter below that of the fault | Chosen. The volume does not depend on who leads, and a slow machine that is let back too early is found again. The first version also fired in an idle cell, whose bytes are heartbeats, so the fault needs 64 KiB per window |
| Compare the load with its long-term average instead | Rejected: any load would be a surge for a minute after a start |
| A busy node is never slow | Rejected: a node that searches have saturated should shed its shards while a peer has room |
| No node ever takes more than half of the shards | Rejected: at a low load the one healthy node should lead them all |
| That, only for a node that has used 35% of its cores within 30 s | Chosen. It tells its peers that it is `stalling`, which needs no new field, and passes its excess to a recovering one. Those machines saturated at 4.5 to 5.5 of 8 cores |

Both are tested in `health` and the simulator, which has no CPU cost. A surge of reads alone does not raise the log volume, so its backoff runs in full.

## A host that withholds CPU time

On real machines the slowest host set the worst second (K48). The samples of the aged run on 18 machines, one in 5 s, show why. Steal time comes in episodes of 15 to 60 s that move from host to host, and it raises a leader's tail far more than its mean:

| Steal time of a leader | Under 10% | 10% to 25% | 25% to 35% | Over 35% |
| --- | --- | --- | --- | --- |
| Its shard reads' p99 in the median sample, ms, as a histogram's bound | 23 | 32 | 45 | 64 |
| The echo's median, ms | 3 to 4 | 5 to 7 | 9 | 10 to 16 |

A margin of 8 ms on the mean is reached only from about 40%, and only in some windows. So such a node was found late, measured as sound between the windows, and came back when a backoff ended that knew nothing of the host.
A path also has two ends: with two noisy hosts in a cell, every path was slow, and nobody was flagged.

Each node now measures its own withheld share, which does not depend on what it leads, and reports it to its cell.

| Signal | Verdict |
| --- | --- |
| A lower margin on the round trip | Rejected earlier: 3 ms flagged healthy nodes |
| Steal time alone | It is what the real samples have, but it misses a CPU quota and a competing process. The objection above no longer holds: the engine gets it through a function, which the simulator replaces |
| Late timers alone | They see any cause, but only on the event loop's thread, and no real run has recorded them |
| **The greater of the two, compared with the best peer's** | Chosen. An absolute limit would flag all nodes of a shared host in turn |

The limits come from a replay of those samples through a model of the conditions and the placement, which leaves out the other detectors and the cost of a transfer:

| Rule | Time that a shard is led at 25% or more | At 35% or more | Changes of leader | Time with a cell's shards on one node |
| --- | --- | --- | --- | --- |
| What the run did | 6.1% | 2.5% | 134 | |
| A margin of 15%, and the usual backoff | 0.5% | 0.1% | 394 | 39% |
| 20% | 0.9% | 0.2% | 299 | 20% |
| **20%, and the backoff ends whenever a peer has a fault** | 1.1% | 0.2% | 384 | 3% |
| 30%, likewise | 3.2% | 0.7% | 208 | 1% |

**We had taken the 137 changes of leader for part of the problem, and the fix has nearly three times as many.** They follow the episodes, and a transfer costs less than a second of starvation. The long backoff was the harmful part, because it left one node with everything.

Locally, `one-cell` at 10,000 writes/s for 45 s, with one node stopped by SIGSTOP for exponentially distributed times from second 3 on. One run each:

| Stopped | Median; worst second's p99 before, ms | After | Seconds until it leads nothing, before; after |
| --- | --- | --- | --- |
| 45% of the time, for 6 ms on average | 64; 81 | 43; 69 | Never; 2 |
| 33%, for 10 ms | 72; 94 | 43; 73 | Never; 4 |

Two more alternating pairs of the first row, of 25 s, had 65; 80 and 72; 852 before, and 44; 75 and 44; 72 after. The 852 began before the stops did, so the machine caused it.

Undisturbed seconds have 43 to 46 ms. **What remains** is the first 1 to 4 s of each episode, which still set the worst second, and a cell with two or three starved hosts. Replays of three other runs, with more steal time, gave the same picture, and a factor of 1 instead of 1.5 changed little.
It has run on real machines only [beside other changes](large-worlds.md#600-real-nodes), with no run to compare.

## Leaders on the fastest hosts

That rule was never compared on the same machines (U84). [Two tools](../experiments/slow-hosts/README.md) now stop nodes for slices of 2 to 50 ms: one in simulated time, and one with real processes.

**The simulator** has a cell with round trips of 4 ms, rounds of 12.5 ms and 900 writes/s, of which 14% are buys. Its p99 is 45 ms without a fault. The old rule was given the true share as steal time, and the new one only its late wake-ups.
Each figure is from two seeds of 40 s: the share of the seconds whose p99 is over 75 ms; the mean of the two worst seconds; the changes of leader in 40 s.

| Withheld | No rule | The old rule | The new rule |
| --- | --- | --- | --- |
| 15% of one node | 15%; 88; 0 | 6%; 79; 2 | 0%; 59; 2 |
| 35% | 67%; 113; 0 | 3%; 83; 2 | 1%; 64; 2 |
| 60% | 91%; 145; 1 | 3%; 97; 2 | 1%; 71; 2 |
| 35% of two | 100%; 122; 0 | 6%; 87; 4 | 2%; 96; 4 |
| 60%, 15% and 15% | 100%; 139; 0 | 73%; 112; 2 | 58%; 112; 13 |
| 15% of all three | 63%; 108; 0 | 63%; 108; 0 | 55%; 120; 19 |
| Random episodes of 2 s on all | 62%; 143; 0 | 42%; 153; 41 | 20%; 135; 22 |
| Of 9 s | 63%; 142; 0 | 23%; 127; 19 | 16%; 128; 15 |

**So giving up shards gains, and its changes of leader cost little.** A handover is two and a half round trips and three log writes. The seconds with a kill, or with the return of its shards, had at most 50 ms in that simulation.
Where two or three hosts are starved no placement helps much, because each commit needs two. With equal hosts the new rule moves leaders for no gain.

**Real nodes** ran side by side on the same 8 CPUs of a busy machine, by one timeline of 65 s with the first six kinds, at 3,000 writes/s. One run each, with a first version of the new rule and no steal time:

| | Seconds over 75; over 150 ms | Worst | Changes of leader |
| --- | --- | --- | --- |
| No rule | 51; 6 | 178 | 4 |
| The old rule | 44; 0 | 150 | 8 |
| The new placement, beside the old rule's `slow` | 25; 0 | 124 | 13 |
| The new placement alone | 22; 0 | 118 | 22 |

In an earlier pair the old rule was fed the stops as steal time: 53 seconds against 61 without a rule, and 20 against 26 in episodes of 4 s. The machine itself caused seconds of up to 300 ms in such runs.

The script's workloads then ran once each, on 8 CPUs of that machine, with and without this section's changes and [those of the detection](fast-failover.md#detection-again), but before the longer backoff below.
The two builds ran one after the other, under different background loads, and there was no run on a quiet machine. All were valid and had no violation.

| Workload | Worst second, ms; seconds over 75; over 150; changes of leader, before | After |
| --- | --- | --- |
| `episodes` | 279; 32; 6; 14 | 121; 5; 0; 32 |
| `stalls` | 215; 17; 4; 34 | 133; 10; 0; 37 |
| `outage` | 1,982; 9; 5; 4 | 1,081; 4; 4; 4 |

In `outage` the kill's second had 57 ms, and the return at most 57. In `stalls` the seconds with a stall had 58 to 133 ms and the others 44 to 115, so the target of 75 is not shown.

| Decision | Why |
| --- | --- |
| The share places leaders, and makes no node `slow` | The condition added nothing above. It also sent all searches to the other index node, and began a backoff that kept a recovered host unused |
| Sum the lateness, instead of counting late timers | A pause of 50 ms counted as one timer, so the old rule missed 35% on real nodes |
| Sample at the same rate on every node | Wrong guess: that any timers would do. A node that led nothing had fewer, saw less, and attracted the shards: 52 changes of leader instead of 8 |
| An average of 0.5 s, against the peer's greater of that and of 3 s | Against the short one alone, gaps between a peer's pauses caused 35 changes of leader instead of 9 among equal hosts |
| Elections rank by host, and a busy node takes all shards from starved peers | On real machines a starved follower won half of a killed node's shards, and that region had 180 to 270 ms for ten seconds |
| A backoff of 10 s plus five times the episode | With 10 s alone, real machines had 124 changes in 140 s, and their worst second (147 ms) followed a return to a host that starved again. The simulator's episodes have no memory, so there it costs a little: 16% instead of 13% in the last row. It has not run on real machines |
| A busy node with short rounds leads for any peers that have lately been slower | "Busy" is 35% of the cores, which was measured with long rounds. With short ones every healthy node of europe was busy. One gave three shards to a host in a gap between its episodes, and refused them for 26 s while that host withheld up to 31%: 283 ms, where c57a456f had 82 and 96 in the runs before and after |

**What remains** is the first 0.1 to 0.5 s of an episode, which still sets that second's p99, and a cell with two starved hosts. A change of leader also restarts the upload of that shard's checkpoint.
