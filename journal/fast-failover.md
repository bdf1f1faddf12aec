# Replacing a stalled leader within 100 ms

**Problem.** The score is the worst second of all machines, and shared machines stall by themselves. Followers waited 400 ms and clients 300,
so one stall of over 150 ms failed a run. On three separate machines at a cell's full rate, a stall of 300 ms cost 1,800 to 2,500 ms.

## Detection

A prototype on 959f11a ran one cell with a node stopped for 50 to 1,000 ms every 5 s. The figures are its worst one-second bystander p99 in ms, on a shared machine.

| Option | Result | Verdict |
| --- | --- | --- |
| 959f11a | 451 to 1,212 | |
| A constant timeout of 40 ms | 109 to 188 on separate machines, and over 3,500 elections in the 45 s after the load, when leaders were idle | Rejected |
| Frames announce the next; a margin of 25 ms; a budget of elections | 91 at 52% CPU, 590 at 63% and 2,425 at 71%. A leader that resumed during the election left shards leaderless for 160 to 360 ms, and `stalling` moved all shards to one node | Rejected |
| The same with a majority's verdict, a penalty after each failover, quick retries, and a stall capped in the `stalling` sum | 74 to 121 up to 63% CPU, and 252 at 71% | Chosen |
| That with a constant margin and no penalty | 348 at 71%, with 26 elections instead of 12 | Rejected |
| That without telling clients | 389 | Rejected |
| Clients hedge after 40 ms instead of being told | 244. At 93% CPU and no fault, 147,000 duplicates in 30 s, and requests failed | Rejected |

What the product does differently from that prototype:

- **The promise is 25 ms with a margin of 30,** not 10 and 40. Rounds of up to 20 ms then need no frame of their own. The first version promised 25 ms for a second after any call,
  which made one write cost 44 frames instead of 4; now it takes two cycles with work within 100 ms.
- **A cell without work keeps the timeout of 400 ms.** Nobody waits for it, and so an idle world cannot have a needless election.
- **The margin follows the lateness of the peer's frames as they arrive,** which includes the network and the receiving goroutine, instead of a lateness that the peer reports.
- **A replica with a verdict drops its leader's messages for 60 ms.** Otherwise a leader that resumes between the pre-vote and the vote wins back the voter, learns the candidate's
  term and steps down. That was why a stall about as long as the timeout cost twice its length.
- **Only a stall that a verdict covers is capped in the `stalling` sum.** Capping all of them would need a third retransmission to find a lossy node.
- **Every election starts with quick retries,** also after a kill or a step-down. Two simulator cases failed at first. A verdict on the previous leader restarted a
  campaign that was about to succeed. And a congested node's quick pre-vote succeeded a second late, and deposed the winner; such a node now keeps the long delays.

## What each part gains

One cell at 20,000 writes/s with two processors per node, on 8 CPUs of a shared machine, with seven stalls. One run each.

| | Worst write p99 around a stall, ms | Duplicate attempts |
| --- | --- | --- |
| The verdict alone | 705; most stalls cost 315 to 410. The generator fell behind | 13,292 |
| Clients are told | 71 to 85, and once 133 in the following second | 3,225 |

The verdict comes 55 to 64 ms after the last frame, and the election takes 1 to 13 ms more.
At 32,000 writes/s the worst seconds were 154 and 188 in two runs, both invalid for their send lag. They mostly followed the stall's own second, at a survivor that led three
shards and used 1.5 to 1.8 of its two processors. So a cell needs the headroom to serve from two nodes.

At full scale, on a quiet machine of 32 vCPUs, without exemptions. Every run was valid, and had no violation and no election but those of its faults.

| Scenario | Worst bystander p99, ms | Writes | Reads | The drop's shard |
| --- | --- | --- | --- | --- |
| `stall`, seed 11 | 92 | 87 | 79 | 92 |
| `stall`, seed 13 | 100 | 94 | 85 | 100 |
| `launch-day-cell-kill`, down for 16 s | 86 | 77 | 86 | 77 |

An ordinary second has about 70 ms for writes. The kill's second had a search p99 of 160 ms, and the return cost nothing visible.
Two untried ways to about 10 ms less: a promise of 15 ms during steady rounds, which would also make shorter pauses elect, and sending moved requests before the next round is due.

`slow-node` at its default scale had a worst second of 64 ms, against 70 for 959f11a, in one run each on that machine. At the end of the lossy node's
exemption, 13 searches took up to about 154 ms, in a window that the report does not count as its worst.

With 70,000 writes/s offered to nodes of one processor, goodput was 33,300 writes/s, against 34,900 for the same binary at cluster version 3, which has no verdicts.
Both had two leader changes in 20 s. That is one run each, on a shared machine.

## On separate machines

Two runs of `launch-day` at full scale on 18 shared machines had no injected fault, and 60 and 4 leader changes in 30 s, returns included. Their worst seconds were 182 and 97 ms.
In the second, the one machine that was inspected lost 9% to 15% of its CPU time to its host, and its longest stop for a collection in either was 10 ms.
So the verdicts were probably of real pauses. But most were short: of 57 deposed leaders, 39 learned of their successor within 15 ms of its election, and none later than 80 ms.
Such a failover gains nothing, and leaves a node with three shards instead of two for 2 s. The 182 ms were at such a node, 1.3 s after the verdict, with no election or duplicate
at that moment. Their cause was not found.

**So "no election in a healthy world" holds on a quiet machine and in the simulator, and not on those hosts.** Two changes were proposed:

| Change | Expected gain | Expected cost |
| --- | --- | --- |
| Remember for a minute a peer's pauses that ended within 100 ms, and raise its timeout to at most 80 ms | About two thirds of these failovers | 25 ms more for a long stall of that machine |
| Return the shards after 300 ms if the stall was short | A quarter of the time on two nodes | A starved node gets shards before it is found to be slow |

**The first is built.** Two silences of 55 to 100 ms within a minute give that peer a timeout of 80 ms. One is not enough, so an isolated short stall does not slow the next failover.
Two cells ran side by side on 8 CPUs at 10,000 writes/s, and one node after another was stopped for 45 to 70 ms every 2 s. One run of 60 s each:

| | Elections | Duplicate attempts | Write p99, ms | Worst second, ms |
| --- | --- | --- | --- | --- |
| 643f6b4b | 42 | 2,962 | 55 | 81 |
| With the history | 16 | 905 | 56 | 86 |
| 643f6b4b, in an earlier pair | 54 | 3,158 | 60 | 98 |
| A history of silences from 40 ms | 4 | 210 | 60 | 115 |

Silences from 40 ms teach sooner, but a loaded host has those all the time. A node then had the longer timeout without any short stall, and its long stalls cost 25 ms more. The tail comes first.
With stalls of 50 to 1,000 ms, the two builds had at most 62 and 67 ms in the first 33 s of one such pair. Then both stalled at once for 10 s, probably for their shared disk.

Pauses of 80 ms would need a timeout of about 95. A long stall costs its timeout and 40 to 75 ms, so on such hosts that would exceed 150. They still cause elections.

The second was not built. The logs of such machines show verdicts on one node 2.5 s apart, and an earlier return would put its shards into the next pause.

## Telling clients

| Option | Verdict |
| --- | --- |
| Move a node's attempts in each message that names it, unless it has just answered | Replaced. Acting once per stream and verdict needs no such guard, and also moves attempts that were sent before the node's last message |
| Move watches and event streams at once | Not tried. A drop has tens of thousands per node, just when the successors are busiest. They move after 100 ms |
| HTTP clients keep a stream to a second node | Rejected: it doubles the connections of idle clients, and would keep a Node.js process alive |
| HTTP clients ask a second node while theirs has owed a response for 30 ms | Chosen. It costs at most a request per second. The cell tells its whole region, so any endpoint can answer |
| Send each message between regions to the leader's successor too | Not built. It doubles the WAN traffic to save one round trip per stall |

## Operators' commands during an election

With early elections, a healthy shard on a loaded machine is leaderless for some milliseconds at any time. An import failed so in CI, with "no ready replica", because it judged one round of status reports.
A retry in each command would have repeated the logic, and would have delayed the report of every real outage. So the admin client asks again, only the nodes of a shard whose running voters are a majority:
for up to 3 s without a leader, and 1 s while a voter does not follow the leader yet. The cost is that second for each `status` while a node is cut off or catches up. The benchmark samples without the wait, to keep its schedule.

## A stalled disk

The loop keeps sending frames, so peers suspect nothing. The node compares its own write with the durations in its peers' reports, and hands over, which needs no write of its own.
Applying entries that only the followers have stored would avoid even that, but Raft releases only stable entries, and a checkpoint could then pass the log.
The first version fired on every write of a disk that always took 90 ms, so the node's own usual duration now counts too. This is tested in the simulator only.

## Why a stall cost several times its length

With one node of three down at 26,000 writes/s, on a shared machine, one run each:

| Stall, ms | Before: write p99, read p99 | After |
| --- | --- | --- |
| 300 | 467, 508 | 385, 365 |
| 600 | 1,065, 803 | 1,016, 713 |
| 1,000 | 1,311, and reads failed | 1,589, 1,229 |
| Duplicate attempts; requests refused | 216,084; 5,576 | 31,440; 0 |

The other survivor called itself isolated after 400 ms and stepped down after 600. Clients then retried every request about every 80 ms, until the resumed node shed load.
Both waits are now 1.5 s while every majority needs the silent peer. That removed the refusals and six sevenths of the duplicates, but not the rest of the excess,
and the longest stall's writes got slower, probably because no reads were shed.

That rest was not profiled. It fits the backlog: the nodes were about 60% busy, so a stall leaves 0.6 times its length in work, and a request that needs several
steps waits behind that work at least once. With all nodes up, the backlog is that of 55 ms, whatever the stall's length, which is why the amplification is gone there.

A backlog can also look like slowness: a restarted node was flagged for it, and got its shards back only after 20 s. After a verdict, a node now counts no slow window
until it has caught up, and declines searches and shards meanwhile. A restarted node keeps the backoff, because it is also rebuilding its index. This was not measured alone.

## Detection again

The logs of stalls at 20,000 writes/s on a busy machine divide a failover like this:

| Part | ms |
| --- | --- |
| From the last frame to the verdict | 55 to 106 |
| The election | 2 to 6, and once 26 |
| The first commit, the clients' retries and the backlog together | About 15 to 25, as the rest of the p99 |

So only the detection was worth shortening. [The simulator's cell](slow-nodes.md#leaders-on-the-fastest-hosts) gives the mean worst second in ms, and the changes of leader in 40 s. "Jitter" is pauses of up to 20 ms for 4% of the time, and one of up to 100 ms every 10 s, on each node.

| | Stalls of 50 to 1,000 ms | Those with jitter | Jitter alone | A power loss beside a node starved at 55% |
| --- | --- | --- | --- | --- |
| A margin of 30 ms and three times the lateness | 84; 22 | 113; 32 | 105; 20 | 226 |
| 20 ms for a peer that sends often, and 1.5 times | 78; 32 | 101; 38 | 97; 22 | 174 |
| **And a node seconds another's suspicion** | 78; 32 | 105; 38 | 107; 22 | 139 |
| And no history of short pauses | 78; 32 | 105; 38 | 99; 22 | 139 |

The further elections are those of stalls of 50 ms. Pauses of up to 20 ms for 15% of the time caused none in any variant. The history stays for its earlier measurement, although it adds up to 35 ms to a long stall of a node that has had two short ones.
A verdict needs both peers, so the starved one had set its time: its running time is slow and its margin wide.

**With one node down,** a stall's excess was not its backlog but [the refusal of that](bugs/K49-backlog-of-a-stall-was-shed.md). At 25,000 writes/s, stalls of 300, 600 and 1,000 ms now had a p99 of 319, 647 and 1,065 ms, in one run on a shared machine.
