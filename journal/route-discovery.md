# Route discovery

## Problem

Testers cut one or two links, and requests or transfers waited for the heal although a route existed (core4-2, moves4-1, moves4-7).
The router had three separate guesses: the first responsive peer of the cell, the first node of the destination's cell, and an alternate route to a region.
None checked that its choice reached the leader, only a request's origin could use most of them, and a rule against loops dropped a segment that needed two.

A new simulator test cuts each link with a probability of 15% to 35%, three in ten of those in one direction. It then reads each shard through each node, and buys from each shard on each other.
It demands success within 20 s wherever a path of at most two links exists, through a node of either region that is not isolated from its cell. The old router failed 7 of the first 12 worlds.

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
| --- | --- |
| Rotate the guess after each failure | Each wrong guess fails a client's request, and several nodes on a path rotate in step. A write that was forwarded in vain ends `unknown`, so a silent cell could never be refused |
| Each node reports the peers that it reaches | Exact inside a cell, but links between cells are measured only on demand, and a node that has lost the leader may not know who leads |
| Tunnel whole frames through a relay | It covers every kind of record, but hides a lost link from the failure detector, on which isolation, leadership transfers and `status` depend |
| **Probe, and use the first node that answers** | Chosen |

## Design

A probe is an ordinary forwarded read with no query. Every released binary routes it and answers it from the leader, so it needs no new record, and it tests the whole path in both directions.
A node that has no route for a probe searches too, which finds longer paths. Its probes continue the hop count, so searches cannot keep each other alive.

No request is sent on an unverified bypass. So a failed search is knowledge: after 1.5 s the node refuses at once, instead of holding each write for 4 s (clients6-8).
That refusal has a retry delay of 1 s. With the Go client's usual 80 ms, the 15,000 writes/s of that find would have become about 1.9 million attempts a second, by arithmetic.

Segments had no hop count. From cluster version 5 the third and later hops carry one, and acknowledgements follow the recorded reverse path. Before that the old rule holds, and a node
probes only where a segment may follow. That restriction comes from reading: the test for version 4 passes without it.

## Results

All of 1,200 random worlds pass (300 seeds of four sizes, a third with a restart of the cells that have no lost link inside), and so do the scripts of the finds.

With restarts, 4 of 200 worlds at first withheld the messages between two shards: the comparison of channel positions after a start had its own rule of one relay, which a gateway used up.
From cluster version 5, such a request follows the router's next hop on every node after 1.2 s without an answer.

A wrong guess: the first test for core4-2 passed on the old code, because it accepted one answer in 20 s. It now requires every first attempt to succeed.

## Limits

No route leads through a third region, or through a node that is isolated from its cell. The paths to standbys have their own routing, which the random test does not cover. Replication takes no bypass, so [a restart beside a lost link](bugs/quarantine-takes-no-bypass.md) still waits for the heal.
