# One reader of a drop per region

**Problem.** Each node refreshed each viewed drop 20 times a second, from up to 60 shards, whether or not its earlier refreshes had ended. On 30 nodes of version 3, 1,800 `get_drop`/s took other players' p99 from 25 to 3,162 ms.
`list_drops` shared nothing: 200 concurrent pages of 100 stalled a cell for 2.7 s.

**Rule.** A read joins only a refresh that has not started. That composes: a node's refresh is itself a read, which joins the next refresh of the region's reader. No answer is kept, so nodes need not agree on the reader.

| Option | Result |
| --- | --- |
| The leader of the region's bucket shard reads the others | Not built. A multi-shard read would need a new kind of call in the event loop |
| The reader pushes each new version to the nodes | Not built. A pushed answer may predate a read's arrival, so `get_drop` would still need a round trip |
| One reader for the world | Not built. Every refresh would cross the WAN once more, and a cut would need a second path |
| **A node of the region by the drop's ID, over the search relay** | Chosen. The shards' load is 20 refreshes a second per region. Each other node adds one RPC per refresh, and on average 25 ms to a viewer's wait under load |

A time-based hedge, as for searches, does not fit: a healthy read takes up to three round trips across the WAN. A node leaves its reader when that node's cell declares it stalled, or after 2.5 s.

**Overlap.** A queue for a fixed number of refreshes would let one caller's many distinct IDs delay everyone's drop. So the limits apply only to a second refresh of the same object, and distinct objects are bounded like any other reads.

## What viewers cost

One cell with 8,000 writes/s, 72,000 polls/s, 72,000 watchers and a drop of 60,000 requests, on 8 CPUs of a shared machine, one run each. A viewer's read cost about 2 µs of the nodes' CPU, so the CPU was not the problem.
The order of the answers was: each new version sent all watchers the same drop, with its 50 auction IDs, in one burst ahead of the searches on their connection.

| In the drop's first second, ms | Before | After |
| --- | --- | --- |
| Bystander read p99 | 73 | 30 |
| Bystander write p99 | 73 | 50 |
| The generator's send lag | 24 | 7 |
| Poll p99, over the run | 133 | 148 |

"After" sends a shared response once per message, answers watchers in slices of 1,024 every 3 ms, spreads polls over the nodes instead of sending all to the creator's leader, and has the region's reader.
These were measured only together, and the build also had 20 minutes of other work on the engine. Its CPU time is not comparable, because the cell left its long rounds for three seconds after the drop.

## One round trip

Polls had a p99 of 1.2 to 1.5 s. A refresh read the creator and buckets, and then the auctions and control shards, because equal counts of ended auctions prove nothing if the shards are read first.
With 20 drops and refreshes of 500 ms, the limit of 64 running refreshes also made calls wait for a whole one.

A refresh now reads all shards together, from the list that the last one left, and repeats the second stage only if an auction has ended or a control differs. A topic starts four refreshes in the time of one, so slow ones no longer reach the limit, which is now 256.

In `launch-day` on 32 quiet cores, one run each, the polls' p99 fell from 1,245 to 688 ms. The two builds also differ in other work. What remains is probably the seconds of the sale, in which a read waits for the buckets' reports
and reads the creator again, with round trips of up to 250 ms. A node still sends its region's reader one RPC per drop and refresh; batching those was not tried.

## A silent creator

An announced drop keeps selling while its creator's cell is stopped, but `get_drop` failed, and players have no `list_drops`.

| Option | Result |
| --- | --- |
| Always answer from the region's bucket | Rejected. The creator may have shown a sale of a bucket in its own cell that no other has heard of, so a count could decrease, against G6 |
| Sum the views of all buckets | Rejected for the same reason, and `version` is the creator's |
| **The region's view if the request sets `allow_stale`** | Chosen. It is the row of `list_drops`. Those requests share a refresh of their own, and a hidden drop gets the same error as an unused ID |

On six real nodes with the creator's region paused, a player token got the stale drop in 19 ms, once the region was known to be unreachable. The first version raised only the region's view to what the node had shown, so the count fell
when the creator returned while a selling region was cut off. Every stale answer is raised now.

## Finished drops

10,000 finished drops took 157 MiB on 12 shards, and 567 with 50 auctions each. `list_drops` sorted all IDs, and a new draw scanned all drops.

| Option | Result |
| --- | --- |
| Move the drop to the archive on disk | Not built. A late buy, bid, control, report or reversal needs the drop in apply, which cannot read the disk. Each would need a lookup and evidence, messages included |
| Read the record from the store during apply | Not built. Any player could put a disk read into the shard's serial path with an old ID, and a damaged block would fail on one replica only |
| **Keep only its encoded record** | Chosen. It is decoded on use and evicted again at the next checkpoint. One range per drop replaces the map entry per auction. No format or result changes. A drop with 50 auctions takes 310 bytes instead of 4.7 kB (`BenchmarkDormantDrop`) |

**So a finished drop does not leave memory.** Ten drops a day add 1.1 MB a year to each shard, which did not justify a second kind of evidence in the log.

Eviction differs between replicas, so every rule that visits only the active drops must be without effect on an evictable one. The test worlds' followers checkpoint at random, and compare each output with their leader's.
