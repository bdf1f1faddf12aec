# A world of 600 nodes

**Problem.** With 600 nodes and the full load, a shard makes about 125 messages a second for 600 different shards, so nothing
batches: a message is a frame, and a frame is several packets. In a first run at a tenth of the load a node had about 1,200
connections and used 0.27 cores. On 150 one-core machines behind a user-space tunnel, a packet in either direction cost about
0.11 ms of CPU, and 100 messages a second took 1,850 packets. That network also delays the first packet to a peer after 30 s of
silence. So the costs are packets and distinct peers.

## What a node sends

`go test ./internal/lab/simulator -run PeerCount -v -region-node-count 120` runs the production event loop on 600 simulated nodes
in five equal regions, with one shard each and the full load's transfers and purchases, for 2 s. A frame counts under its first record.
The window includes a few changes of leader from the rebalancing after the start. One run each; a run is deterministic.

| Frames per second and node | Before | Gateways, one kind of ping | And delayed acknowledgements |
| --- | --- | --- | --- |
| Segments | 116 | 147 | 113 |
| Acknowledgements | 112 | 129 | 65 |
| Pings, answers and keepalives | 139 | 71 | 60 |
| Leader announcements | 55 | 16 | 10 |
| Sum | 423 | 363 | 247 |
| Raft | 580 | 577 | 593 |
| Peers in those 2 s | 280, and all 599 in time | 128 | 125, and 135 in time |

The simulator has no TCP. Before, most of the 423 frames were alone on their connection, and each drew an acknowledgement frame from
the transport; [node-transport.md](node-transport.md) removed those. Raft is now most of what a node sends.

## Decisions

- **Gateways for regions of more than 24 nodes.** A node already pinged two nodes of every other region, so it sends through one of
  them, which knows its region's leaders. That is one more hop on a path of 80 ms or more, and more segment frames, not fewer. It
  bounds the peers, keeps every WAN connection busy, and lets announcements stay in the region. A few dedicated gateways per region
  would batch better, but a node's share of 600 nodes' traffic is already what two cores can carry.
- **A full mesh inside a region.** A grid of two hops would need 22 peers instead of 119, but it doubles the frames and puts another
  node's pauses into every local purchase. Not built.
- **Gateways return to a preferred node.** Targets used to move on until one answered, and stay. In a world that starts over half a
  minute, the first nodes up would have become everybody's gateways.
- **A keepalive every 10 s to each direct peer,** with the shards that the sender leads. It rides on other traffic if there is any.
  It also fixed a fault that had no symptom but a hop: a restarted node never learned the leaders of other cells from its messages, only from elections.
- **Acknowledgements wait up to 1 s for another frame,** unless they answer a probe, a gap, congestion or a segment of 1 KiB. The first
  attempt only put a request's acknowledgement into the frame of its result. It gained nothing (129 frames): through gateways the result takes
  another path, and results and transfers have no answer to ride on.
- **The second forwarder answers through its own gateway.** At first it sent the acknowledgement straight to the origin, and each change of
  leader opened connections across the WAN. The test's bound of 16 remote peers found that.

## What it costs

A remote purchase sent at the moment of a fault, in the simulator, before the acknowledgements were delayed:

| Fault | Result after |
| --- | --- |
| The seller's leader is killed | 212 ms |
| It loses power | 691 ms |
| The buyer's gateway is killed | 290 ms |
| It loses power | 590 ms |
| Only the link from the gateway to the leader is cut | 1.5 s |

The first four do not depend on probes, and `TestPurchaseThroughGatewaySurvivesFailures` bounds all five. The last does: the delayed
acknowledgements took it past 3 s, and a gateway that tries another node after one unanswered probe brought it under 2.5 s. Inside
a large region, a cut between two nodes of different cells is likewise bypassed after 2.2 s instead of 1.2 s.

## On real machines

Before these changes, 150 machines of one core at the 600-node load per node had a p99 of 200 to 500 ms, and were half busy when idle. After them, 600 machines of three
cores had 55 and 57 ms. The machines differ too, so this does not say what the changes gained by themselves. We had expected to miss the limit at that size, from the
scaling runs below; the larger machines, and generators that each talk to a few cells, made more difference than we guessed.

The scaling runs, on machines of two cores. Each cell is the worst and the median p99 of a step's six seconds, in ms; an asterisk marks a send lag above 10 ms.

| 15 nodes | | 60 nodes | | 150 nodes | |
| --- | --- | --- | --- | --- | --- |
| 13,000 writes/s | 102, 71 | 36,000 | 97, 86 | 90,000 | 209, 94 |
| 24,000 | 89, 84 | 52,000 | 178, 74 | 130,000 | 148, 88 |
| 32,000 | 117, 111 | 72,000 | 110, 99 | 180,000 | 311, 133* |
| 42,000 | 141, 123 | 96,000 | 203, 143 | 240,000 | 180, 150* |
| 54,000 | 145, 135 | 120,000 | 211, 178* | 300,000 | 291, 244* |
| 68,000 | 299, 145 | 190,000 | 266, 244* | 380,000 | 582, 324* |

By the median, which one noisy machine does not decide, the limit is reached at about 68,000, 96,000 and 240,000 writes/s: 35% of linear at both sizes. So the loss is between one cell
per region and four, and none follows from four to ten. With one cell, a third of a region's messages never leave their node and the rest go to two peers.
Throughput itself kept rising: 150 nodes committed 336,000 writes/s. We did not repeat the series without skew or with `--part-affinity`, which would separate the busiest player and
the generators' tunnels from the cost of the mesh.

## Looked at and left

- **The drop.** Facts travel on results, so they add no frames. A bucket sends its hint to each shard of its region when it sells out or a
  region runs out of stock: a burst of 120 frames, a few times per drop. Reports go to four other buckets.
- **A hot key fed by every node** gets up to one frame per commit round from each node of its region. Its node would spend more on packets
  than on requests. Aggregating through a tree is the remedy; it is neither built nor measured.
- **The Go client** has three connections to every node of its region. With 120 nodes a connection gets too few requests for a send window
  of 1 ms to batch, so such a world needs few clients and a longer window.
- **The topology** is encoded once per version instead of once per recipient. Its publisher sends it to its direct peers, and the other regions get
  it in answer to their pings.

## Frames per round

**A lightly loaded node committed on demand.** Rounds became steady only from about 500 calls and messages a second, and below that each one cost four Raft frames. In a large region
they now do from 180. The simulator, with the load of one node in 600, counts 323 Raft frames per second and node instead of 631. A request there waits for a round, as in any loaded cell.

**One frame per peer and round.** Each led shard's messages left when its turn ended, and pings, acknowledgements and relayed records at the round's start. A steady round now holds those
frames until each leader has applied an entry, or for three quarters of its length. Forwarded calls, results, verdicts and announcements inside the region do not wait.

| One region of three cells on 8 shared CPUs | Before | With the hold |
| --- | --- | --- |
| Live frames per write at 40,000 writes/s, one run each. One per peer and round would be 0.144 | 0.202 | 0.143 |
| Cores at 30,000 writes/s, alternating each second: lower quartile, median | 3.32, 3.53 | 3.29, 3.35 |
| Write p99 of the median second, ms | 55 | 58 |

The tail comes first, so a small region holds only its frames to other regions, which an interval of 8 ms delayed anyway. In a large one the saving grows with the peers, and the cost does not.

**What remains at 600 nodes.** A node with 250 writes/s has three per round, and a shard's 125 messages a second spread over 1,200 channels. So nothing batches: a write costs 1.3 Raft frames,
and about 0.85 segments with as many acknowledgements. Sixty nodes need about 1.3 messages in all, by the same estimate, so twice that is out of reach with these rounds. The options:

| Option | Frames per second and node | Why not |
| --- | --- | --- |
| Rounds of 25 ms, which `commit_interval_ms` selects | 160 | A buy's p99 rises from 47 to 87 ms, and a failover's second to about 150 |
| Each leader sends to one follower at once, and to the other with its acknowledgement | About 200 (estimate) | Not built: a follower's pause then delays two leaders, and one replica lags by a round |
| One leading node per cell | About 110 | `launch-day` used 3.8 cores with it, against 3.9 to 4.4 on a noisier host. A burst would meet one event loop, or hundreds of leadership transfers |

## Counts by the number of nodes

A *message* is a record or a frame of Raft that one node receives from another. Feeds, relayed searches and clients are only in the packets.

**The full load, simulated.** `go test ./internal/lab/simulator -run '^$' -bench MessagesPerWrite -benchtime 1x` runs 150,000 writes/s and 270,000 reads of players on five equal regions with one shard per node.
It has no drop, search or event stream. With one frame per peer and round, the totals were 0.29, 1.27, 1.73 and 3.25, and the table is from just before that.

| Per write | 15 nodes | 60 | 150 | 600 |
| --- | --- | --- | --- | --- |
| Raft frames | 0.05 | 0.14 | 0.35 | 1.41 |
| Segments | 0.14 | 0.53 | 0.60 | 0.61 |
| Acknowledgements | 0.09 | 0.55 | 0.67 | 0.61 |
| Pings, and the records that go with them | 0.01 | 0.05 | 0.12 | 0.55 |
| Leader announcements | 0.00 | 0.00 | 0.00 | 0.06 |
| **Messages** | **0.29** | **1.26** | **1.74** | **3.24** |
| Live frames | 0.11 | 0.45 | 0.62 | 0.96 |

**600 nodes need 2.6 times the messages of 60, and the target was 2.** Segments stop growing once nothing batches. The rest is about 350 Raft frames and 120 to 150 other records a second on every node, from 60 nodes on, and the target leaves 325 for both.
Only the keepalives grow with a node's region: 12 pings and 12 announcements a second at 120 nodes. Without reads a node of 600 committed on demand, with 785 Raft frames a second and 5.1 messages per write.

**Real processes, at a fiftieth of the load.** `sunreach bench many-nodes --scale 0.02 --set world.cells_per_region=N`: 3,200 writes/s, a drop of 8,000 buyers and 4,000 viewers, and 20 more drops with 100 viewers each, for 16 s. One run each, without a violation.

| | 15 nodes | 60 | 150 |
| --- | --- | --- | --- |
| Messages per write | 10.6 | 26.2 | 47.0 |
| Messages per node and second | 2,280 | 1,410 | 1,010 |
| Forwarded calls per node and second | 830 | 380 | 250 |
| Raft frames per node and second | 330 | 440 | 330 |
| Packets per write, with the clients and the WAN emulator | 14.6 | 45.5 | 72.3 |
| Sockets per node, likewise | 102 | 237 | 177 |
| Cores per node | 0.19 | 0.26 | 0.17 |
| Worst bystander p99, ms | 45 | 91 | 193; invalid, because the generator lagged |

The 15 nodes had 8 CPUs, and the others 32 of another machine, so their cores do not compare. No count per node rises from 60 to 150, where gateways bound the sockets. Most calls are reads of the watched drops:
without viewers, an earlier build had 0.12 calls per write on 15 nodes, against 3.7 with them. An idle node uses 0.03 cores among 15 and among 60. 600 processes do not fit on one machine.

**The topology was quadratic.** A command publishes to every node, and each sent the whole topology to all of its direct peers, which decoded every copy on the event loop: 4 ms to parse and 4 to validate at 600 nodes, on a busy machine.
A node of a region of 27 received 33 copies. Peers now get the rank, and one that is behind asks one sender. That left 12 copies, because a keepalive with the old rank can wait for seconds in a buffer. With only a frame's last ping counted, there are at most 5.

## Terms that grew with the world

| Term | Before | Now | Its own gain |
| --- | --- | --- | --- |
| Connection attempts to a silent region | 10 a second for each peer, so 260 for a region of 24 nodes | 80 a second for the region | Computed. No start of 60 local nodes was compared |
| Position requests of a loaded replica, while the other cells start | One per silent cell every 300 ms: 670 a second with 200 cells | At most 200 a second | Computed |
| Keepalives and leader announcements under load | One per peer of the region in 10 s | At most 64 in 10 s. An idle peer still gets each | 24 records per node and second become 12, of about 800. They ride on other frames |
| A drop's relayed reads, at its region's reader | One per refresh from each node with a viewer: up to 2,400 a second with 120 nodes | From the 12 aggregators: 240 | Computed. They are RPCs, and not among the messages |
| An event stream's polls | 1,000 a second on each aggregator, from 50 shards on | 500, from 25 shards on | Computed: 0.4 messages per write at the full load, for polls every 80 ms instead of 50 with 40 shards |

Two remain by design. An idle node keeps a connection to each node of its region, at one frame in 10 s. A new leader asks every cell once, because any one of them may be the only one that knows of a loss.

## One shard per cell

The simulated counts above gave each node a shard to lead. A region that was planned for 40 cells has 40 shards, and so one leader in each cell, which is the last option of the table under [Frames per round](#frames-per-round) without any new mechanism.
The same benchmark, before the changes of the previous section:

| Per write | 60 nodes, 60 shards | 60 nodes, 200 shards | 600 nodes, 200 shards | 600 nodes, 600 shards |
| --- | --- | --- | --- | --- |
| Raft frames | 0.14 | 0.14 | 0.60 | 1.41 |
| Segments and acknowledgements | 1.08 | 1.16 | 1.37 | 1.22 |
| Pings, the records that go with them, and announcements | 0.05 | 0.05 | 0.52 | 0.61 |
| **Messages** | **1.27** | **1.35** | **2.48** | **3.24** |

**With one shard per cell the simulated ratio is 1.96, or 1.84 against the same shards on 60 nodes. With three it is still 2.6.** Real nodes [miss it either way](#600-real-nodes).

| Design for three shards per cell | Why not |
| --- | --- |
| A leader sends to its second follower only with its next acknowledgement, which halves the Raft frames | Sending to both is what hides a follower on [a starved host](slow-nodes.md#a-host-that-withholds-cpu-time). The late append would also need a second log write in each round |
| A large region always leads a cell's shards from one node | A region of nine cells under a heavy load would lose two thirds of its leaders' cores |
| Send a ping's two companion records only on a change | It would lower the count by 0.2 and no frame or packet |

**One region of 120 real nodes,** and four of three, ran `many-nodes` at a fiftieth of the load on 16 CPUs, before those changes. It started within half a minute and had no violation. The nodes saturated the CPUs with 0.1 cores each,
so the run was invalid, with a p99 of 150 to 1,300 ms. A fifth of their time was system calls, a sixth the Go scheduler, and no part of the profile grew visibly with the region. A node of `launch-day`'s catalog needs 220 to 480 MiB.

## 600 real nodes

**Question.** Do 600 processes run the full load and drop with 20 drops watched, and at how many messages? `many-nodes --scale 1` at 93f4b3c2, on 65 machines of 8 cores with 14 generators, one run each.
The 600 nodes had 200 shards and were healthy within 10 s, and the 60 had 60. Both runs sold 200 of 200 without a violation. Both are invalid, with a send lag of 13 to 14 ms, on hosts that withheld much CPU time.

| | 60 nodes | 600 nodes | Why |
| --- | --- | --- | --- |
| Segments and acknowledgements per write | 0.70 | 1.40 | Nothing batches, and a gateway adds a hop. Skew batches more on 60 real nodes than in the simulator, which had 1.08 |
| Forwarded calls and results | 0.43 | 0.79 | The gateway's hop, and polls of 40 shards instead of 12 |
| Raft frames | 0.10 | 0.58 | 145 a second on each node |
| Pings, the records that go with them, and announcements | 0.06 | 0.56 | 140 a second on each node |
| **Messages per write** | **1.29** | **3.34** | |
| Packets per write | 6.8 | 18.1 | |
| Cores | 47 | 137 | |
| Baseline; worst bystander p99, ms | 113; 356 | 162; 438 | |

**The ratio is 2.6, and the target of 2 is missed.** No row is quadratic: two are a constant per node, and two stop growing once each message travels alone. Without any ping it would still be 2.2, so thinning their records was not worth a slower failure detector.
What could reach it is a longer round for a lightly loaded cell, which the tail forbids, or fewer and busier nodes.

The slow requests of the worst seconds were on the nodes of one machine in southeast-asia, for three seconds. Those of its baseline were on three other machines there, whose nodes kept their shards throughout. The run did not record their withheld time, which nodes now export.

## A region's capacity by its cells

**Question.** How does a region's capacity grow from one cell to four and ten? One machine cannot say, because its nodes share their CPUs.

One region at 93f4b3c2, on the same 30 machines of two cores, with six generators of eight. The load is `launch-day`'s mix without a drop: 400,000 players and 100,000 listings per cell, and a rate that rises every 6 s from 4,000 to 30,000 writes/s per cell.
Small machines let few generators saturate ten cells. Each entry is the median and the worst second's p99 in ms, then the nodes' µs of CPU per write.

| Writes/s per cell | One cell: the worst of three on different machines | Four cells | Ten cells | Ten, again |
| --- | --- | --- | --- | --- |
| 6,000 | 61, 75; 235 | 98, 131; 310 | 102, 122; 270 | 130, 393; 275 |
| 12,000 | 61, 75; 135 | 72, 83; 145 | 197, 315; 170 | 150, 186; 170 |
| 14,400 | 63, 72; 110 | 80, 93; 135 | 496, 1,819; 160 | 565, 2,392; 155 |
| 17,200 | 59, 80; 110 | 85, 126; 125 | Refusals | |
| 20,800 | 65, 82; 105 | 141, 229; 115 | Refusals | |
| 30,000 | 75, 93; 95 | 2,753, 6,095; 105 | Refusals, with 248,000 committed | |

**Both targets are missed.** One cell did not reach its limit, so the shares are upper bounds. By the worst second, four cells carry at most 57% of linear and ten 20%, against targets of 80% and 70%. By the median second it is 69%, and 27% or 40%.
Both runs of ten cells are invalid for their send lag, and the second was not checked. The others had no violation.

- **The slowest machine decides.** In the second run of ten cells at 100,000 writes/s, eight of the 30 machines lost 30% to 56% of their CPU to their hosts. The other 22 were 15% to 48% idle. Shards are placed by count, not by a machine's speed, and a cell can shed only its leaderships.
- **A write costs up to 45% more in ten cells than in one,** at the same rate per cell. Messages per write double from four cells to ten, to 1.6. The profile has no new large part: apply 17%, system calls 12%, the index's changes 9% and searches 8%.
- **Searches fail first,** on the nodes with a whole index: their p99 was 2.4 s in a second whose writes had 0.3 s. [index-partitions.md](index-partitions.md) has the designs.

## 600 nodes with short rounds

**Question.** With rounds that follow the spare CPU and leaders on the fastest hosts, do 600 nodes keep 150 ms at the brief's load, in a valid run? They do not fit on one machine.

`many-nodes --scale 1` at d3778312, with 12 nodes on each of 50 machines of 8 vCPUs, and 14 generators. Both runs sold 200 of 200. Their history was not checked.

| Run | Baseline; worst bystander p99, ms | A local write's median | Cores | Messages; packets per write |
| --- | --- | --- | --- | --- |
| The first, invalid with a send lag of 24 ms | 227; 713 | 28 | 148 | 9.5; 25 |
| The second, valid | 162; 238 | 28 | 149 | 9.6; 25 |

**The target of 150 ms is missed.** A typical machine used 1.9 cores in user time and 2.2 in the kernel, and its host withheld about 1 more, and up to 3.9.
The kernel's time points to packets, and 70% of the messages were calls and results, mostly of the reads below. We did not run 600 nodes again after that fix, nor a region of ten cells.

### Reads of drops that asked every cell

The valid run, with 40 cells of one shard in each region, had 3.4 calls and as many results per write, against 0.4 at 93f4b3c2. Its worst bystander p99 was 238 ms.

**Cause.** Since [drops4-1](bugs/drops4-1-stopped-cell-blocks-controls.md) any cell can decide a control, so each refresh of a drop asked one shard of each cell. That is drops × regions × cells:
21 × 5 × 200, about ten times a second, and most calls pass a gateway. The fix had left its cost unmeasured.

**Fix.** One node of each region asks the cells without a control shard for the phases of all drops that are being read, in one call each. A read joins only a survey that has not started, so it still sees
every earlier control, or is stale. Surveys are 1 ms per cell apart, and at least 50 ms, so a region makes at most 1,000 such calls a second for up to 256 drops. Up to five such cells are still asked directly. A world
of version 4 asks none, because only its control shards decide. `TestCallsOfWatchedDropsDoNotGrowWithTheCells` bounds the count.

`many-nodes --scale 0.01` on 60 nodes of one shared machine, with 20 shards, no main drop and 200 viewers of each open drop, for 10 s. No run had a violation.

| | c57a456f | Before | After, three runs |
| --- | --- | --- | --- |
| Calls per write | 10.5 | 19.1 | 10.9, 9.1, 9.9 |
| Live bytes between regions per write | 3,039 | 5,546 | 2,800, 2,547, 2,756 |
| Drop polls' p99, ms | 754 | 770 | 1,819, 959, 844 |

The last three runs are invalid for their send lag, on an overloaded machine, and slower refreshes are also fewer. So they show a count near version 4's, and not the cost in latency.
By computation, a refresh waits up to one interval longer, which is 200 ms with 200 cells, and the surveys add 0.06 calls per write there.

| Option | Why not |
| --- | --- |
| Ask the cells only while the control shard does not answer the reader | A cell that is cut off from the control shard alone would pause a drop that reads show as open, and not stale |
| Let only three cells of a region decide | Any other cell that is cut off could not be told to stop selling |
| A lease: a cell promises not to decide for a second | Each drop's reader must renew it in each cell, about 0.3 calls per write |
| Each region surveys only its own cells, for all regions | A ninth of the survey's records, so no longer interval. It needs a relay across the WAN with its own failover, and was not built |

`list_drops` still asks every cell, once for all identical requests on a node. Players cannot send it.

### What else that run showed

These come from its report and the code. None was changed or measured alone.

- **Searches had a p99 of 95 to 140 ms in most seconds, even in oceania, whose writes mostly had 50 to 60.** In the quiet seconds, 35% to 50% of the searches for a listing that was just created took over 100 ms, and about 2% of the others,
  which carry a session's token. That points to token waits, not to relays. A region's timestamp is that of the slowest of its 40 shards, and a world of over ten cells flushes every 50 ms instead of 25, and every 100 ms across the WAN.
  A shorter interval doubles the feeds' packets on machines that were short of CPU for packets, so it needs a comparison on such machines.
- **`other` records, 0.37 per write,** are mostly the one that accompanies each ping, of which there were 0.29. They add no frame.
- **411 changes of leader in 40 s** are 0.05 per cell and second, a third of the rate of six cells on 18 machines. The run does not record their causes.
