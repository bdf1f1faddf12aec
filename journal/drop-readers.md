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
