# The deterministic simulator

**Problem.** The quarantine protocol, membership repair and the outbox were reasoned, not proven. Real processes give about 30
faults in a 70 s run, and a failure does not repeat.

## Design

The engine has no goroutine, clock or socket, so the simulator drives the production code through the same `Advance`, `Receive`,
`Submit` and `Flush` as a node. A seed costs 0.3 CPU-seconds, with about 16 faults.

| Question | Choice |
| --- | --- |
| Disk | An own 200-line file system under the real log. Pebble's crashable one has no failed `fsync` that leaves clean pages in the cache, which the log has code for |
| Checkpoint store | The in-memory one. Pebble has goroutines; `chaos` covers it |
| Oracle | The audit and history checker of real runs, plus a digest of every applied entry. So 10,000 seeds also test the checker for false alarms |
| Mix | Each seed omits a random subset of the faults and of the requests, and draws tiny log segments and retention, so that 10 s reach truncation and snapshots |
| Rare schedules | Losing a write without a quarantine needs a lagging peer, a rollback and a partition in the right order. That schedule is one kind of fault, so it does not depend on chance |

## What it found

No safety violation of the product, in any run. The replication package had been through its own seeded faults before.

| Finding | Seeds | Resolution |
| --- | --- | --- |
| A snapshot livelock: the leader truncated its log past a snapshot while the follower loaded it, for ever | 8 of 2,000 | The leader keeps the log until the follower has caught up |
| A node refuses peers that are not in its topology, so gossip cannot reach one that knows no live node with the new version | 3 of 10,000 | Every `topology` command now sends the version to outdated nodes. The simulated operator does so only for those that gossip cannot reach |
| A restart while another replica is gone for good blocks the cell | Common | The documented cost of the quarantine. The simulated operator overrides it, only when `status` waits for replaced nodes alone |
| "Unexplained corruption" | 5 of 10,000 | A defect of the simulator: it restored a copy of a disk in which it had flipped a bit, and had forgotten that |

The counts showed gaps that passing runs hid. The first version never produced `overloaded`, and a later one moved a shard only
530 times in 10,000 seeds. A burst against a stalled disk, and more moves in worlds that allow them, closed both.

## 10,000 seeds

`sunreach simulate --seed-count 10000` at commit c6182ff: no failure; the slowest recovery took 13 simulated seconds. The runs had
148,699 elections, 68,587 installed snapshots and 7,590 audits under load.

| Fault | Count | Fault | Count |
| --- | --- | --- | --- |
| Kill | 7,439 | Clock step | 5,459 |
| Handover and stop | 7,442 | Node partition | 8,574 |
| Pause | 7,498 | One-way partition | 8,446 |
| Power loss | 8,308 | Partial partition | 8,181 |
| Power loss during a write | 7,281 | Region partition | 6,586 |
| Power loss of a region or the world | 8,323 | Flapping partition | 8,248 |
| Empty disk | 5,099 | 70 s partition | 126 |
| Old disk | 7,397 | Lossy network | 7,999 |
| Flipped bit | 5,190 | Frames lost | 636,022 |
| Disk loss with a lagging peer | 8,130 | Frames duplicated | 329,986 |
| Full disk | 8,140 | Frames reordered | 590,144 |
| Stalled disk | 7,857 | Shard move | 11,335 |
| Failed `fsync` | 7,723 | Machine replacement | 4,984 |
| Overload | 443 | | |

## Planted defects

`experiments/defects/run.sh` at the same commit, on seeds 1 to 100:

| Defect | Seeds that fail | One of the symptoms |
| --- | --- | --- |
| Answering before `fsync` | 34 | The log is corrupt after a power loss |
| No quarantine | 22 | Raft panics with `tocommit out of range` |
| No inbox deduplication | 71 | Replicas compute different states |
| No idempotency record | 100 | A decided key is not found |
| A stale leader serves reads | 11 | A player's version goes back |
| A hold is released by timeout | 24 | A drop sold a copy that no buyer was told of |
| A refusal with an effect | 36 | An inventory that the results do not explain |
| `sold_out` from one empty bucket | 42 | `sold_out` with stock left |

A search that ignores its token gave 29 G6 violations in 10 s of `bench steady --scale 0.005`.

The scripted case "pause C, commit on A and B, cut B's power, pause A" passes even without `fsync`, because the quarantine makes B
wait for A. Only the cases that cut the power of every node catch that defect.

## Why 10,000 seeds missed a lost write

In a cell of five, an old disk and a paused leader could lose an acknowledged write ([quarantine.md](quarantine.md#no-rule-depends-on-time)). The
oracle was good enough: replicas differ at that index. The generator could not produce the schedule.

| The schedule needs | The generator had |
| --- | --- |
| A cell of five | One seed in four |
| A leader that reaches exactly one follower, and is paused within its 600 ms quorum timeout | Cuts from one peer or from all, so three overlapping cuts of one node |
| A pause of over a second, with an old disk on that very follower | One pause in five was that long, and each fault drew its target independently |
| A fifth node that reports to the follower, and then misses the election that follows within milliseconds | Faults at random times, 0.3 to 1.5 s apart |
| A resumed leader that reaches only that node | Three more cuts |

A seed had about 16 faults, and the schedule needs at least eight particular ones. The only composed fault was written from the argument for
the quarantine. It cuts the old disk off from all but one peer, so it never got three reports: it tested that the rule is there, not that it is right.
The timing assumption was even written down, and nothing aimed at it.

`replace-node` was missed for a simpler reason. The simulated operator had its own, stricter check, so the product's never ran.

### What changed

| Addition | How |
| --- | --- |
| Faults aimed at a step | A watcher compares a replica's status after each cycle. At the end of a quarantine, a new term or leader, readiness, a first snapshot, a membership change or a checkpoint, it injects one or two faults |
| Composed faults | An old disk with a paused leader; replacements during a stuck move; clock steps on one node after another; pauses of 4 to 12 s |
| The operator | `add-cell`, `rebalance`, `remove-cell` and `replace-node` poll the product's own status summary and checks. They bypass the world directory |
| Worlds | Five regions in 6% of the seeds, and added cells of three or five |
| A second disk fault | It may follow as soon as the first node reports ready, as the guarantees say |

At first the long sequences ran among the other faults, which broke most of them: 3 of 100 seeds caught the planted three-report rule, and 4 of 300
removed a cell. Some seeds now start one in a healthy region. A seed costs 0.31 user CPU-seconds, against 0.32 before, because fewer have a second region.

| Planted defect | Seeds of 100 that fail | Symptom |
| --- | --- | --- |
| Three reports after a second | 8 | Replicas compute different states |
| `replace-node` judges by the topology | 14 | A shard never has a leader again |

The composed faults were written from the known failures, so those counts show that they stay fixed, not that the simulator would find the next one.
For the quarantine that is the job of the model checker.

### What the new faults found

6,500 seeds had three failures:

- With five regions, an auction of a drop from the fifth was reported missing, because its ID was decoded with 14 of 16 bits. Cluster version 2 fixes that,
  so worlds that start at version 1 have at most four regions.
- Twice, two clock steps of under 500 ms in one cell, less than 1.5 s apart, moved the cell's time, because peers still had the first clock's samples. Another
  region's timestamps then led its deadlines, which is permitted, but the history checker computed `closes_at` from the timestamp. It now subtracts
  the result's `timestamp_lead`, and 200 seeds with only such steps raise no alarm.

## Deadlines and controls

**Problem.** Cluster version 4 counts deadlines in open time. Its model had one auction and ticks of a second, and left out draws, extensions, `control_version`, publication and the upgrade.
An ordinary seed lasts 6 to 14 s and has gaps throughout, so most of its deadlines stay within a grace period. The history checker must allow any delay on a shard that has had a gap.

**Design.** Every fifth seed has few requests and faults over 15 to 30 s, among them whole regions with wrong clocks, and one such seed in twenty renews a grace period up to its limit.
`lab/deadlinechecker` runs in every seed. It records each shard's controls after every entry, and computes the entry at which each deadline is due. Accounting in true time was rejected: an entry can commit seconds after its
proposal, so the tolerance would hide the errors of interest. Instead the entries' times are checked against the true time separately. The leader's gap mark is an input, so `gap_test.go` checks it by script.
The merging of reads in `service/dropquery` is not simulated; the checker tests the confirmations on which it relies.

200 seeds took 113 CPU-seconds before and 115 after (other seeds, one run each, on a busy machine).

| Planted defect | Of 20 control seeds | Invariant |
| --- | --- | --- |
| A gap counts as open time | 8 | `short-auction` |
| No grace period | 15 | `short-auction`, `wrong-restriction` |
| A pause counts | 11 | `short-auction` |
| Timestamps set a shard's time | 5 | `foreign-clock` |
| A superseded switch is confirmed | 1 | `false-confirmation` |
| No deferral of an announcement | 2 | `missed-control` |
| A frozen bidder wins | 1 | `wrong-restriction` |
| The creator keeps old confirmations | 14 | `stale-read` |
| No sweep after a gap | 2 | `stale-closes-at` |

**What it found.** No violation of the rules for listings and drops. One seed in 400 found that [samples of different moments formed a majority](clocks.md#time-as-an-interval). The history checker raised
false alarms in 14 of 200 seeds, because it expected every announcement on time. The new checker's own first version raised three kinds: two entries of one instant, two publications in one entry, and a hidden auction, whose creation is not published.

## False alarms at the rate of one in a thousand seeds

Each landed change shifts every schedule, so a failure of that rate fails one CI run in two or three.

| Symptom | Cause | Change |
| --- | --- | --- |
| G1 or G7 on a drop's cancellation, in 3 of about 1,600 seeds | The run did not wait for a read whose answer starts a write, so the write followed the final export | `readBeforeWrite` counts every such read as unfinished work |
| `long-auction` for three listings at once | An upgrade's grace period ended with more listings due than an entry's budget of timers, which is 4 right after another entry. The documented rule lets a due listing read as open until its turn, and the checker demanded its close in that very entry | The checker permits the delay only while the shard has a backlog of due timers, for at most 64 ms. The listing must still end with the bid and the restrictions that it had when it became due |
| A draw never closed | The original "trading off" was refused and its duplicate executed, so the workload never turned trading on again | The first `ok` of either copy starts the follow-up, for every kind of write |
| A replica was still copying history after 30 s | 3,000 writes of an overload, chunks of 1 KiB and a disk with 20 ms per operation: three successive transfers took 10 to 12 s each, and all made progress. The product's chunks have 64 KiB | Open. Larger chunks for overloads were tried and withdrawn, because they only hid the case. The limit stays at 30 s. Batching the chunks' writes in the product was rejected, because a real store write is not synced |
