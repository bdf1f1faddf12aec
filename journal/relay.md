# Delivering the outbox

**Problem.** Messages must cross a 250 ms link exactly once, resume within seconds of a heal or a failover, and not
collapse when the link is slow.

## Loss detection

A retransmission timeout was rejected on paper. Thirty-six backlog channels with full windows are 18 MiB, which is 1.5 s
of a 100 Mbit/s link, so any timeout short enough for a failover would resend data that is only queued.

Instead, a channel without progress for 300 ms sends an empty probe on the same connection, behind its data. The receiver
answers with its high-water mark, and with the first missing sequence number if there is a gap. Only that, or a new
leader's announcement, rewinds the sender. A generation number keeps the reports of one gap from rewinding it twice.
`TestBacklogDelaysNoLiveMessageAndIsSentOnce` checks that 200,000 queued messages are each sent once.

Sending does not depend on link health. During a cut the window fills and the probes keep the transport redialing, so
after the heal the bulk connection is being set up at the same time as the one that carries the pings.

## Failures found

| Symptom | Cause | Change |
| --- | --- | --- |
| After each planned handover, remote buys took one more round trip (220 to 290 ms over the link at p99) | The old leader dropped the segments that it had queued, and the sender resent them on the announcement | It passes them to the new leader, and any node holds segments for up to 1.5 s during an election |
| An isolated leader that clients could still reach held requests for 2 s (failover 1.8 s) | Raft's heartbeats tell only a leader whether both directions of a link work | Every node pings its cell peers, routes around one that misses three pings, and refuses when all do |
| One cut link inside a cell gave a second with a write p99 of 614 ms | Requests waited for an election that was not coming | The same pings: the detour starts as soon as the leader is unresponsive |

## Acknowledgements carry timestamps

An export cuts all shards at one timestamp. If the sender could trim a message at a timestamp below the one at which the
receiver applied it, a cut between the two would have the message in neither shard. So the entry that logs an
acknowledgement takes a later timestamp than the acknowledgement's.
