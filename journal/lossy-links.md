# Links that lose packets

## Problem

On machines with CUBIC, 1% loss and 100 Mbit/s, a backlog of 2M transfers took 70 s against G7's 30, and the index had not caught up after 240 s. CUBIC and Reno
halve their window for every lost packet, so a connection carries about `1.22 × 1,448 B / (round trip × √loss)`: 70 kB/s at 250 ms and 1%. The WAN emulator
hid that, because it ends TCP at its proxy.

The test machine's kernel has no `netem`, and lets a network namespace choose only Reno or BBR as its default. So [`experiments/lossy-link`](../experiments/lossy-link/README.md)
routes packets between namespaces through TUN devices, with Reno in CUBIC's role. Other jobs kept that machine's load average at 40 to 150, so its latencies say little.

## Candidates

One pair of hosts, 250 ms, 100 Mbit/s and a queue of 100 ms, for 15 s from the first dial. MB/s in three runs, and both ends' CPU at 1% loss:

| | No loss | 1% | 3% | ms of CPU per MB |
| --- | --- | --- | --- | --- |
| One connection, Reno | 4.0 to 5.3 | 0.06 to 0.12 | 0.05 | 42 to 74 |
| One connection, BBR | 5.8 to 8.3 | 4.2 to 4.5 | 1.6 to 3.8 | 4 |
| 24 connections, Reno | 10.0 to 11.0 | 2.0 to 2.4 | 1.0 to 1.1 | 21 to 32 |
| One QUIC connection (`quic-go` 0.67) | 4.8 to 10.5 | 0.08 to 0.15 | 0.05 to 0.06 | 318 to 425 |
| 24 QUIC connections | 11.2 to 11.4 | 2.8 to 3.3 | 1.5 to 1.7 | 97 to 212 |

QUIC lost. Its congestion control is loss-based too, so it needs as many connections as TCP, at 5 to 7 times the CPU. BBR won, but it is a kernel module that an unprivileged
service cannot load, and G7 must hold with default settings. So a socket selects BBR, and falls back on parallel connections.

**Stripes.** Spreading channels over connections would reorder nothing, but a pair of nodes has only four backlog channels, and a feed is one stream. So the transport
stripes the bytes. The first design had sequence numbers, a goroutine per stripe and a reordering buffer, which every connection would have paid for. Instead the original
connection carries a 4-byte header that names each chunk's stripe, and the reader reads that stripe next. The kernel's buffers do the reordering.
Stripes open only after a write has blocked *and* the socket has retransmitted: a busy machine blocks writes too.

## Results with real nodes

Two regions of three nodes, 250 ms, 1% loss, 100 Mbit/s, a cut of 40 s. One run each:

| | Scale | 2M transfers spendable after | Search lag p99 |
| --- | --- | --- | --- |
| Before (Reno) | 0.03 | 930,000 were still queued after 120 s | |
| BBR | 0.1 | 16.1 s | 8.8 s |
| Stripes | 0.1 | 20.9 s | 10.2 s |
| BBR | 0.03 | 15.5 s | 6.4 s |
| BBR and compression | 0.03 | 11.6 s | 4.5 s |
| Stripes and compression | 0.03 | 14.4 s | 5.1 s |

At 3% loss with 50 ms of jitter and scale 0.03, no build gave `region_unreachable` in 60 s, the old one included: its pings had too little data in front of them. But the old
build's search lag was unbounded, against a p99 of 0.8 s with BBR and 1.8 s with stripes.

On 15 machines of 4 or 8 cores with CUBIC as the default and an MTU of 1,500, under `launch-day`'s traffic at scale 0.15 from one generator machine, at cde35c6. One run each, and
their histories were not checked:

| Case | Result |
| --- | --- |
| BBR; a cut of 45 s at 250 ms, 1% loss and 100 Mbit/s | Spendable after 10.1 s. The index was current after 12 s. Five nodes, sampled once a second, all reported the cut within 2 s |
| BBR; 3% loss and 50 ms of jitter on four links, for 45 s | No `region_unreachable` in 3.9M requests, and no node's sample showed an unreachable region. Remote buys took 0.97 s over the round trip at the p99 |
| Stripes; the same cut | Invalid. Every region had latencies of 1 s from the first second, before the cut, with the nodes mostly idle. The cause is unknown; the generator's machine is the suspect. The index was current after 5 s |

The benchmark's `cut_detection_max_ms` was nearly the whole cut in every run with an external cut, although the nodes reported it in time. It also counts any slow refusal during the cut, and these runs had many.

## Pings

A ping shared the live connection, and waited behind its data and retransmissions. A connection of its own for every ping would add 40 frames a second to each node.
So ordinary pings still ride on live frames, and only an overdue region gets urgent ones, on the Raft class's connection, which is otherwise unused between regions.
Sent on every tick, they also let TCP recover a lost one from its successors instead of by a timeout.

## Priorities

Separate connections share a link equally, and DSCP marks do not survive most paths. So a node slows its own lower classes while a write of a higher one blocks.
That does not see another node's traffic, nor a queue that BBR builds in the network: during a drain, remote buys took 1 to 3 s more than the round trip at the p99.

## The backlog's window

So a backlog's window now follows the pings: about once per round trip it is multiplied by (least round trip + 50 ms) / latest round trip, within 0.5 and 1.5.

| Option | Result |
| --- | --- |
| The segments' own round trip as the signal | Rejected on paper. It includes the receiver's queue, a gateway's delayed acknowledgements and, at 1% loss, a retransmission in nearly every round trip. The window would shrink on exactly the links where G7 is tight |
| Pings, without a floor | Rejected on paper. The index's catch-up or a longer route raises the pings too, and would starve the backlog |
| Pings, with a floor that drains the channel's peak in 15 s | The floor is also the initial window, so a large backlog needs no slow start. In the simulator's test, remote buys went from 1.7 s to 1.24 s |
| **The same for the transfer lane beside a backlog, with 3 s** | Within 150 ms of their baseline. The rest had been the last second of the cut, which joins the transfer lane at once |

Only the simulator has run it. The cost is that a drain over a fast link takes some round trips to reach its full rate, and that the cut's last second of transfers takes up to 3 s.

## Bytes

`slow-node` at scale 0.02 sent 147 bytes per write between regions: 35 live and 112 for the index, which goes to four regions. Zstandard's fastest level, on each chunk
alone, halved the index's bytes and took a backlog's transfer from 50 to 37 bytes; its keys are random. On the 15 machines a write cost 101 to 119 bytes, 26 of them live. Live frames are about 1 kB and wait for nothing, so they stay as they are.

## Feeds after a cut

A feed kept 30 s of changes, so every longer cut cost a snapshot. Keeping more at all times costs memory on every index node, and beyond the snapshot's own size a replay is the
more expensive of the two. So history is held only while a region is unreachable, and only up to that size. At full load a 5-minute cut changes about as many listings as exist, so it still ends in a snapshot.

A restarted region loaded its index at the fixed rates that protect replication. They are now three times as high while the source's paths in its cell show no queue.
The gain was not measured on real machines.
