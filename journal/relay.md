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

## The first seconds after a heal

`healed_link_excess_p99_ms` was up to 1.8 s. On a link with a round trip R, a purchase waited for a repeated SYN (up to 1 s), the TCP and TLS
handshakes (2 R), a ping to prove the region reachable (R, and up to 200 ms), and the client's `retry_after`. A channel that had lost
frames also needed a probe and its answer.

- **A new connection attempt every 100 ms,** while the earlier ones stay open. The kernel's own repeats come after 1 s and 3 s.
- **An answered attempt is the proof.** It has crossed the link both ways, so the region is reachable and the channels rewind at once, while
  TLS is still shaking hands. Only an attempt that follows an unanswered one counts: the kernel of a paused node accepts connections too.
- **A cut no longer rotates the leader hints.** Unanswered probes moved each hint every 900 ms, so after a heal two thirds were wrong.

`experiments/tcp-heal` cuts a link of the kernel's TCP. Time from the heal to the answer to a new frame, which includes its own round trip:

| | Round trip | Cuts | Answer after |
| --- | --- | --- | --- |
| Before | 250 ms | 10 of 8 to 9.5 s | 1.04 to 2.11 s, median 1.37 s |
| After | 250 ms | 10 of 8 to 9.5 s | 0.76 to 0.86 s, median 0.78 s |
| After | 250 ms | 1 of 300 s | 0.82 s |
| After | 80 ms | 10 of 8 to 9.5 s | 0.25 to 0.33 s |

The excess is 2 R and at most 100 ms. A spare connection that stays idle through the cut has no backoff and would save the TLS round
trip, at the price of twice the WAN connections, and a flapping link would use it up. Not built. A new connection also starts with a
small congestion window, and the transfers of the 1.5 s before the cut was detected are in the live lane ahead of new ones; under a heavy
load that adds round trips which neither this program nor the emulator shows.

**Transfers just after the heal still joined the backlog,** because no shard can know of a heal for a round trip. They are 3% of the first ten
seconds, so they would set the p99 at the drain's length. A message that was sent cannot change its lane, but one that never was can.
Transfers to an unreachable region now wait in one of two staging lanes, by the parity of the half second. An entry moves the older one
to the backlog, or both to the live lane once the region is reachable. The lanes are ordinary channels, so checkpoints, exports and the audit
needed one exception between them.

`backlog` at scale 0.03 with 1M transfers behind a cut of 15 s, seed 2, one run of each on a busy machine. The second build has other changes too,
and the first run's generator was late (a send lag of 13 ms at p99).

| | `healed_link_excess_p99_ms` | Drain |
| --- | --- | --- |
| Before | 1,835 | 3.03 s |
| After | 549 | 1.82 s |

A run with 600,000 transfers and without the staging lanes gave 705 ms. `retry_after` stays at 500 ms, which is about the two round trips of the
longest link; on a short link it is now most of a refused purchase's wait.

## One kind of ping

Cell peers were pinged by the event loop every 100 ms and again by the region health, and each ping had a pong of its own. Now `relay.Health`
has both jobs and one record, which asks, answers or does both. Answers wait for the next tick and state how long they waited. A node of a
15-node world sends 60 of these frames a second instead of 140, all in one wake-up per tick.
