# Clients probe a node before they rely on it

## The problem

The clients left a node on any sign of trouble, and tried the next in the list with real traffic. That is right for one failed node. When a cell or zone is silent, or a region is cut off,
the signs (`unknown`, `missing_regions`) also come from healthy nodes, and each silent candidate costs 3 s. It showed as clients4-7, clients6-1, clients6-2 and clients6-7.

## Calls of the HTTP clients

Only the last option was built. The others were rejected by reasoning.

| Option | Assessment |
| --- | --- |
| Stay on a node that answers `unknown` | It may be the isolated one |
| Remember the endpoints whose calls have timed out | A healthy node holds a write for a silent cell for 4 s, which exceeds the attempt's 3 s. Finding five silent nodes takes 15 s |
| Probe all endpoints after each failure | One failed node makes all of its clients open a connection to every other |
| Move at once, and probe all only if the new endpoint has not responded within 200 ms | One failed node costs no probe. Any number of silent ones cost about 500 ms, once |

## Streams

| Option | Assessment |
| --- | --- |
| Store a catch-up's progress in the cursor | A format change that fixes only clients4-7 |
| Move only from an impaired node | A node can lack a route that its peers have without being impaired |
| Open the stream on another node too, and compare `missing_regions` | An isolated node and a node beside a silent cell both miss `europe` |
| Also compare the shards that deliver entries | Chosen. An idle stream may stay on the isolated node, but moves once there is an entry to miss |

A probe's batches are discarded, and a move reconnects with the current cursor. So the order and uniqueness of entries depend on one connection at a time, as before.
