# The cost of event streams

**Problem.** Every node with a stream read and decoded its whole region's ledger, and looked each entry up in a cold map. In one cell at 30,000 writes/s, streams took 7.1 µs per write: 3.6 to dispatch, on
three nodes, and 3.3 to send 80 streams 20 batches a second. The first part grew with the region's nodes. A remote shard was read at 64 KiB per round trip (K37), and each resumed stream read the ledger by itself (K54).

## Who selects the entries

| Option | Result |
| --- | --- |
| The accounts in every poll | Not built: 15,000 accounts per node and shard are 60 KB, 20 times a second |
| A publisher on the shard's cell, which pushes over streams between nodes | Not built. It needs its own routing, failover and confirmation of leadership, which reads already have |
| Exact sets and a buffer per node on the leader | Not built. A lost buffer is a gap that needs a second path, and an idle node's buffer needs a timeout |
| **A Bloom filter per node on the leader, named by a random ID** | Chosen. A filter is only an optimization: a leader without it answers with whole pages, and the node sends it again |

A node sends only the accounts that it has added, and keeps those of closed streams until the filter is resized. So a game server that reopens its stream for one more player changes one shard's filter by one account.

The wrong guess was that skipping an entry would cost a fraction of decoding it. `BenchmarkSelection` gave 56 ns against 82, on a shared machine, because both parse every varint. That would have moved the cost per node onto the leader.
So the leader decodes its newest 2,048 entries once (`ledger.Tail`), and a poll tests one word of the filter per entry. Only a catch-up scans pages, on a disk thread.

## Catching up

A shard has two dispatchers on a node, with one implementation. The live one polls from its least subscription. The catch-up reads for the subscription that is closest to the next one, so streams merge, and every fourth read is
for the one that has waited longest. `experiments/shard-workers` also kept the last 32 chunks for streams that join; filtered chunks cannot serve new accounts, so a joining stream moves the next poll back instead.

That patch queued encoded protobuf messages. Here a subscription queues entries in the ledger's own encoding, about 25 bytes each, and the stream builds the messages. Starts, marks and a player token's redaction so have one path.

## Batches

The prototype polled every 200 ms, which delays a lone event by as much. Polls stay at 50 ms, and a stream delays its next batch by 10 ms per entry of its last, up to 200 ms.

## Result

The profile's share of event streams in `one-cell`, on a shared machine, fell from 7.1 µs per write to 5.5, 4.8 and 6.9 in three later builds, whose totals were 141, 135 and 124 instead of 165. That is far from the floor of 1.5 for
streams and ledger reads together. Every entry of that load belongs to some stream, and with three nodes the filter saves only two lookups per entry, against one more encoding and decoding. The gain is in what no longer grows with the nodes.
What remains is flat: about 1 µs each for the leader's selection, the lookups, the queues, building the messages and sending them.

## Entries without messages

A stream built a `LedgerEntry` for each entry, sized it twice and marshalled it, and those messages were among a node's largest allocations. Streams and pages now share one encoder that writes the wire format, and
`BuildLedgerEntry` decodes its output, so the mapping exists once. Only a player token's stream is decoded again, for its redaction. A stream also prefetches its entries' asset names, which took three cache misses each.

**No gain:** reusing each subscription's buffer, and prefetching it before an entry is added. Side by side at 24,000 writes/s, streams took 3.16 µs against 3.25, where the two totals differed by as much, and dispatching 0.93 against 0.83.
