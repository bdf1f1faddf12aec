# Failure detection without Raft's ticks

**Problem.** Writes must resume within 500 ms of a kill and 1 s of a pause, with no elections under load. Raft's election
timeout is drawn from an unseeded source, so a simulation would not replay, and ticks that pile up during a stall make a
node blame its peers.

**Options.**

- One heartbeat per node pair, with idle groups silent. It needs a second mechanism for everything that differs by group: lost
  appends, quarantined replicas, one-way loss. Not built.
- Raft's own heartbeats for every group, packed into one frame per peer and tick, with the responses riding on the next frame.
  An idle cell sends the same 20 frames per second and peer. Chosen.

Raft is never ticked. The host sends heartbeats, campaigns in a fixed order and steps down by its own timers. Their clock advances
by at most 75 ms per cycle, so a stalled node sees little time pass. The timeout is 400 ms rather than the 250 first planned: the
pause target leaves room, and a kill is detected by its connection reset anyway.

**Longest gap in a shard's writes**, in simulated time, with a write every 10 ms and up to 1 ms of network and disk delay, over four seeds:

| Fault | Gap |
| --- | --- |
| Kill | 50 ms |
| Pause, power loss, isolation, outbound loss, stalled disk | 411 to 441 ms |
| Inbound loss, where the leader must notice by itself | 685 ms |
| SIGTERM, wrong clock | 20 ms |

With 15 nodes and the load generator pinned to two cores that other jobs were also using (median write latency 225 ms), a
one-minute `drop` had two unplanned leader changes and no violation.

**Frames per commit.** Raft sends an empty append whenever the commit index moves, which doubles the frames. The host holds empty
appends until the next tick and drops those that the heartbeat makes redundant. A read's acknowledgement waits for an append's
response that is about to leave. A cycle of writes and reads takes one frame to and one from each follower.

**A resumed node stalled its healthy peers.** When a node came back from a 4 s pause, the other two stopped for about 130 ms, all of
it in frame handling. Reads had sent the paused node a heartbeat in every cycle. It answered them all at once, and for each answer
Raft assembled a 512 KiB append, which the host then dropped as a duplicate: the filter saved the bandwidth but not the work. Now a
silent follower gets one heartbeat per tick, and after one repeated probe its heartbeat responses are not passed to Raft until the
next tick or append response. Write p99 in the second of the resume, two pauses in one run of each version: 133 and 137 ms before,
21 and 29 ms after. The two changes were not measured separately.
