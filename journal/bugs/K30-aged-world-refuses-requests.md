# K30: requests are refused after 15 minutes of `launch-day`

**Found by** a model running `launch-day-aged` at full scale: two nodes had latencies of 8 s, and 2.9M attempts were refused.

**Reproduction.** One cell of three on 10 cores ran that traffic for 15 minutes, at 9,000 writes/s and 22,000 reads/s. The machine was shared and the run invalid,
so only counts and shares mean anything. The cell did not collapse.

| At a constant request rate | First minute | Last minutes |
| --- | --- | --- |
| All traffic, replication included | 31 MB/s | 86 MB/s, and rising more slowly |
| `get_player`, on the event loop, as a share of the nodes' CPU | 7% | 19% |
| Ledger reads | 5% or less | 7% |
| One node's goroutines; resident memory | 188; 2.7 GB | 156; 3.0 GB |

**Cause.** The profiles show no leak and no unbounded scan. The busiest players collect ever more item types, and are read the most, so their reads grow to a whole default page of 1,000 stacks,
each with its asset's name. The [unreleased work](../../experiments/shard-workers/README.md) measured 135 MB/s of responses per node at full scale, over what those machines' links carry.
The node did not notice a full link and queued seconds of responses, which fits the 8 s.

**Fix.** [That queue](K31-recovery-from-a-surge.md) is bounded. The clients get [stacks by asset ID](../encoded-responses.md), at a tenth of the bytes, and a shard caches the rows of a busy player's bids.
In a compressed ageing of one cell, age added 5 µs per write to shard reads instead of 66. A smaller default page would have broken callers that read one page. The full scale on real machines was not run again.

**Cost.** Each client fetches the catalog's names once. A program without a client library still gets names, unless it asks otherwise.

**Tests.** `TestReadOfAnAgedInventoryFitsItsShareOfTheLink` in `internal/economy` counts bytes: a read had 26 kB, where the link has 2.8 kB for the mean one.
It now sends the checksum that the libraries send, and the conformance case `LargeInventory` checks that each of them does.
