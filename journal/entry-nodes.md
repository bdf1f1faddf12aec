# Entry nodes

**Problem.** A client had three connections to every node of its region, and sent each a message per round. A region of 120 nodes and 300 game servers would have had 108,000 connections,
and a message for nearly every request. With 100 clients, one cell already cost 92 µs per write against 65 with one.

## Options

| Option | Verdict |
| --- | --- |
| One reactor that reads and writes all client sockets once per round | Not built. It could remove about a tenth of the CPU time with 100 clients; see the last section |
| Any node as a client's entry node | Rejected on paper. At 120 nodes and 230,000 requests/s, each pair of nodes has 0.2 requests per round, so every request gets two frames of its own |
| The index nodes as entry nodes | Rejected on paper. They are the first to saturate, and three cannot forward ten times the load |
| Twelve aggregators, and direct messages from 800 requests/s per node, in every region | The first default, and now `DirectRequestsPerSecond = 800`. A pair of messages costs the nodes about 30 µs and a forwarded request 2.4, so their CPU time breaks even near 10 requests per round |
| **The same from 100 requests/s, and only in regions of over 24 nodes** | **Chosen,** for the latency below. It bounds the connections, and changes nothing in a smaller region |

## Each change's gain

With a threshold of 800. One cell with 100 clients and 100,000 players at 30,000 writes/s, on eight CPUs of a shared machine, one run each. Totals vary by about 5 µs there, and the counts by a few percent.

| | µs per write | Packets per write | Responses per message | Median write, ms |
| --- | --- | --- | --- | --- |
| Direct | 92 | 2.49 | About 1.7 | 24 |
| Everything to one node, with no change to the nodes | 92 | Not isolated | | 23 |
| Its forwarded calls leave together, 2 ms before the round | 86 | 1.58 | 2.0 | 21.5 |
| A round's answers share one response | 88, 90 | 1.21 | 1.07 | 21.8 |
| That response without an entry node. **The default in one cell** | 93 | 1.99 | 1.0 | 21.2 |

Two cells at 15,000 writes/s, with the third row's nodes: 204 µs and 5.6 packets per write directly, in a run whose generator lagged, and 170 µs and 3.8 packets through entry nodes.
So the hop halves the packets, saves little CPU time in one cell, and saves more with every further node. On loopback it adds under 1 ms to the median.
With a node paused every 5 s, at 15,000 writes/s, the three worst seconds had a p99 of 114, 80 and 80 ms through entry nodes, and 80, 73 and 70 directly, in one valid run each.

**On separate machines the hop was dear.** On 30 machines with a round trip of about 6 ms within a region, 23% of the requests were forwarded at 150,000 writes/s. That added 16 ms to them, with a p99 of 45,
and the baseline p99 was 105 ms against 64 in an earlier run without entry nodes. The calls then left a constant 2 ms before the round, which is less than such a link takes, so they probably missed it.
They now leave 1.5 ms and one measured round trip before it. That was not measured on machines.

**A light load gains nothing.** On 24 nodes with 30 clients and 15,000 requests/s, an aggregator has under one request per round for each leader, so its frames are no batches. One valid run each, with two pauses:

| | µs per write | Packets per write | Median write, ms | Worst p99, ms |
| --- | --- | --- | --- | --- |
| Entry nodes | 696 | 11.7 | 20 | 67 |
| Direct | 596 | 13.3 | 12 | 46 |

So the bound of a small region rose from 12 nodes to 24, which is also where gateways begin. No larger region was measured.

**A wrong guess.** The first hold counted the answers of the latest message only. But a commit takes about half a round, and the next message arrives before it ends,
so 45% of the holds ended at their timer and 30% at an answer of the previous round. Each call now carries its message's number.

## What a message still costs

One cell with 100 direct clients, whose 24,000 messages a second each way have four requests each. Shares of a profile of about 100 µs per write:

| | Share | A reactor could remove |
| --- | --- | --- |
| The kernel's write, which on loopback includes the receiver's TCP | 5.9% | Nothing |
| The kernel's reads: one with data, and one that finds none | 2.5% | About 0.8 |
| Encryption | 1.9% | Nothing |
| A dozen layers between the stream and its socket, each a cache miss | 7.5% | About 5 |
| Decoding, validating and encoding the requests | 10% | Nothing |
| The rest of the reader and the writer: the scheduler, channels, pools | 7.8% | About 1.5 |
| The Go scheduler, for the whole node | 5.4% | About 2.5 |

No function has 1% by itself. Letting a busy client's lone request for a node wait for the round changed neither the messages nor the CPU time in two pairs, and was not kept.
