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

The excess was then 2 R and at most 100 ms; [below](#the-last-06-s), one R goes. A new connection also starts with a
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

A run with 600,000 transfers and without the staging lanes gave 705 ms.

## The last 0.6 s

We blamed the remaining 0.6 s on the TCP and TLS handshakes. That was half right. Two waits of the same length ran in parallel, so removing either alone gained
little: the handshakes (2 R and up to 100 ms), and the `retry_after` of a purchase that was refused in the first round trip (500 ms, and up to 125 of jitter).

The floor is one round trip. Until something has crossed the link both ways, a node must refuse, and the TCP handshake is that proof.

| Option for the TLS round trip | Verdict |
| --- | --- |
| Count a region as reachable only once its connections are open | Rejected on paper. It turns a wait into a refusal and a retry |
| Keep the old connection open | Rejected. The emulator would deliver its bytes at the heal, but real TCP is in backoff |
| TLS resumption | It saves certificates, but no round trip: `crypto/tls` has early data only for QUIC |
| A spare connection that stays idle through the cut | Not built. Firewalls forget an idle connection, and a keepalive during the cut puts it in backoff |
| A spare TLS *session*: a handshake in advance, whose socket is closed and later replaced | Chosen. It needs no state on the path and no cryptography of our own. It costs two handshakes for each new live connection between regions |

A peer that has restarted during the cut rejects the session, which costs 2 R more than a plain handshake, unless its own dial arrives first. One run that restarted
a node at each end had an excess of 639 ms in the first second. The bulk connection has no spare session, which gives live traffic a head start.

A flat `retry_after` of 100 ms would mean five times the attempts during a cut, each with a log entry. So the clients' delay grows by 25 ms an attempt, from
100 to 500 ms. A call of 10 s makes 27 attempts instead of about 18. A client that obeys only `retry_after` makes 100.

`backlog` at scale 0.03 with 500,000 transfers behind a cut of 8 s, and 40% buys and bids for more samples. Seeds 1 to 3 on a shared 32-vCPU machine; all builds but
the third ran in turn. The generator's lag made two runs of the first build invalid, all of the second and one of the last. The last also redials idle peers and prefaults the generator's bitmaps.

| | `healed_link_excess_p99_ms` | `healed_link_first_purchase_ms` | Drain, s | Duplicate attempts |
| --- | --- | --- | --- | --- |
| Before | 680, 647, 631 | 811, 803, 803 | 1.36, 1.33, 1.29 | 3,600 to 3,800 |
| The spare session alone | 647, 631, 623 | 557, 573, 557 | 1.32, 1.25, 1.28 | 3,500 to 4,000 |
| The shorter `retry_after` alone | 492, 479, 487 | 803, 778, 795 | 1.27, 1.28, 1.23 | 6,800 to 7,300 |
| Both | 332, 279, 197 | 598, 549, 557 | 1.66, 1.23, 1.32 | 7,100 to 7,600 |

On the kernel's TCP (`experiments/tcp-heal`, 250 ms, ten cuts), the first answer came after 0.77 to 0.80 s before, and 0.52 to 0.58 s with the spare session.

**Idle connections.** The transport closes a connection after four unanswered frames. One to a direct peer that is no ping target and has no messages in
flight could stay open with a lost keepalive, and be in TCP's backoff after the heal. We found that by reading; the emulator cannot show it, and we did not measure it. Each direct peer of an
unreachable region now gets a frame every 300 ms.

## Measuring the detection of a cut

`cut_detection_max_ms` is the time from a cut to the last attempt across it that was not refused within 150 ms. It is 0.9 to 1.4 s, and less on longer links,
because the 1.5 s count from the sending of the last answered ping. Restarting a leader at each end during the cut did not raise it. A node that starts presumes
every region reachable for 1.5 s, so a whole cell that restarts during a cut should; we did not run that.

- One run reported 21 s. The attempts behind such figures were the 27th or 28th of their calls, sent 5 ms before the call's timeout, which the client then ended as `unknown`. They are now left out.
- One invalid run, whose generator lagged by 124 ms at p99, reported 3.2 s. A single refusal slower than 150 ms sets the figure.

## One kind of ping

Cell peers were pinged by the event loop every 100 ms and again by the region health, and each ping had a pong of its own. Now `relay.Health`
has both jobs and one record, which asks, answers or does both. Answers wait for the next tick and state how long they waited. A node of a
15-node world sends 60 of these frames a second instead of 140, all in one wake-up per tick.

## Forwarded calls on a new route

A call that was recalled from a peer was routed again under the routing timeout, 1.5 s from its arrival. The transport needs 1.5 s of silence to replace a connection, so the
first calls that it lost were always too old: they failed at the moment when a route existed. So did a write that had waited 1.5 s for a pending result when its leader changed.

| Option | Verdict |
| --- | --- |
| Document the failure | Safe, because a write is `unknown`. But a caller over HTTP has no client that retries, and its `wait_ms` has not passed |
| Restart the routing timeout at each recall | Rejected on paper. A flapping path, or a cell that refuses connections, would hold a call for ever |
| A longer routing timeout for every call | Rejected on paper. A shard without a leader would answer after 4 s instead of 1.5 s, beyond the clients' attempt timeout |
| `wait_ms` and 2 s from arrival, only after a recall for a new leader, gateway or connection | **Chosen.** The first copy had as long for its result |

Each of these defects fails its test in all three variants of the scripted world:

| Defect | Test |
| --- | --- |
| No recall on a restored path | `TestForwardedCallsAreSentAgainOnRestoredPath` |
| The routing timeout applies to a redirected call | The same, and `TestForwardedWriteFollowsTheNextLeaderAfterRoutingTimeout` |
| A recalled write is not marked as possibly effective | `TestRefusalOnRestoredPathIsReportedAsUnknown` |
| A redirected call has no deadline | `TestCallIsNotSentAgainIndefinitely` |
