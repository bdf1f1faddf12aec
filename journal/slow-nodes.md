# Slow and recovering nodes

## Problem

On separate machines the bystander p99 rose from 45 ms to 100-380 ms for seconds or minutes, with no fault, or long after one.
The runs here are one region of full scale: two cells on six 8-vCPU machines, 17M players, 63,000 writes/s and 151,000 reads/s.
A small program beside each node logged the round trip to another machine, the time of an fsync and the overshoot of a sleep.
It separated three causes. Each figure is from one run, and the hosts' other load varied between runs.

| Cause | Evidence |
| --- | --- |
| A machine loses CPU to its host | 19% to 41% steal time on one machine, and 78% to 84% of the slow requests on the shards that it led |
| Bulk transfers fill the network's queues | The round trip of a recovering machine rose from 3 ms to 200-600 ms while it received snapshots, log and search feeds |
| A machine's network stops for 40 to 100 ms | The round trip rose in both directions at once, with no slow cycle in the node |

## A slow leader

Raft's timeouts are for nodes that stop. A node that takes 20 ms longer for everything misses none, and a local buy visits it up to six times.

Options:

- **Compare commit latencies.** A node that leads nothing has none, so it could not tell when to come back. Not built.
- **Read steal time.** It misses a slow network, and the event loop would no longer be deterministic. Not built.
- **Compare round trips to a quorum.** Frames already carry the sender's clock, and the two one-way means of a pair add up to a round trip
  whatever the clocks' offset. If one node is slow, its best round trip is high and its peers' is not. Chosen.

With 5 to 25 ms added to everything that one machine sends, in `steady`:

| | Median p99 of a second | Worst |
| --- | --- | --- |
| It keeps its two shards | 149 ms | 152 ms |
| It gives them up | 57 ms | 72 ms |

It noticed within 3 s. The rule cannot help a cell with two slow machines, nor a stall shorter than 2 s. A node that leads a hot key also
answers late, and moving that key would only move the delay, so a node that sends most of its cell's entries is never taken for slow.

## Recovery traffic

A rate limit of 80 MiB/s did not bound the queue, because these machines carry about 70 MB/s. Bytes in flight do, whatever the bandwidth:
snapshots went from 4 MiB to 512 KiB per node, and a follower's catch-up from 4 MiB to 512 KiB per shard. The round trip still reached 240 ms until
the search feeds' snapshots were paced too ([change-feeds.md](change-feeds.md)).

A rebuilt node was also given leaderships back as soon as one shard was loaded, while it received the others. It now waits for all.

A drop with a power loss and a wiped machine had a worst p99 of 158 ms before these changes and 72 ms after them, together with the paced feeds and the
lighter event loop. A run in between, with only the smaller windows, had 377 ms; one of its machines showed 19% steal time a minute later, which is how we found the first cause.
A cell that has lost a machine remains exposed: every commit needs both of the others, so a stall of either shows. At full scale on 15 machines that gave 193 ms.

## Stalls of the network

Wrong guess: that the store's bursts of writes held up the virtual machine's I/O thread. Writing 64 MiB at full speed, with or without
syncs, caused no stall, and neither did touching new memory. *Freeing* memory did: each `munmap` of 256 MiB stopped the network for 42 to 95 ms,
eight times out of eight. The guest reports free pages, and the host takes them back. A node frees memory when the Go runtime returns some, and when the
store deletes cached files. Not every stall in a loaded run followed such a report, so this is one cause and not the only one.
