# Checking every answer at full load

**Problem.** A run makes up to a million writes a second, for minutes, on 40M seeded players. The checker must derive the final
state from what clients saw, without the product's totals, on the machine that ran the benchmark.

## The record

| Option | Result |
| --- | --- |
| A flat struct per call, with integer IDs | Not built. Every new operation would need a field and a converter, and a converter bug would look like a product bug |
| The protobuf request and response, in compressed blocks | Chosen. 0.31 µs and 44 bytes per transfer with S2; 0.39 µs and 41 bytes with Snappy, which replaced it because S2 is deprecated (`BenchmarkRecordWrite`, on a busy machine). A real `transfer-peak` history took 50 bytes per write |
| Recording the seeding | 800M stacks. The population is a pure function instead |

Blocks are self-contained, so merging the generators' files is concatenation. The generator flags repeated calls of a key; only
those keys are joined in memory.

## Expected inventories

A map of every player's every asset does not fit. Each player has one word instead: the sum of quantity × an odd hash of (asset,
serial). It adds like the inventory does, in any order, so blocks are folded in parallel. Its weakness is that a mismatch says
nothing, so the checker runs again with full detail for the first 20 mismatched players.

Checking 6.0M transfers took 48 CPU-seconds, 8 s on 8 cores. About a sixth is protobuf decoding, and the rest is map lookups,
allocation and the linearizability sample. That is outside the timed run, and was left.

## Memory at full scale

The first export of a 40M-player world exhausted a 32 GiB machine. It ran inside the load generator and inherited its `GOGC` of
400, and it loaded one shard per core whatever its size. The checker would also have kept every listing of every recorded search.
Now both phases run at `GOGC` 50, loads are bounded by bytes, and listings' reads are sampled by key. The three changes were not
measured separately. With 4M players in 6 shards, the export peaks at 3.5 GiB and takes 11 s; checking that run's 645,000 writes
and 830,000 reads takes 1.6 GiB and 8 s on 8 cores. The checker still keeps about 500 bytes per listing, by estimate, so its
memory grows with the length of a run.

## A faster, smaller export

At 40M players, the export and check took 5 to 8 minutes and 26 GiB on one 8-core machine, while the whole world waited. A profile
at 4M players and 90 replicas showed the export as 260 CPU-seconds and 4.8 GiB on 32 cores: a B-tree of records, a whole `State` per replica,
and two map updates per stack. Across regions, each connection's 8 MiB window also limits it, by arithmetic to 32 MB/s at 250 ms.

| Change, in order | Result at 4M players, one run each on a busy machine |
| --- | --- |
| Records in compressed 4 KiB blocks; players loaded 2,048 at a time; one map update per run of an account | 260 to 130 CPU-seconds, 4.8 to 2.2 GiB. Not measured separately |
| Only a shard's first replica is replayed and loaded. The others are hashed as they arrive | 130 to 55 CPU-seconds. The hash now covers the ledger's pages too, which equal replicas store alike; the idempotency table and the outbox are still loaded to be hashed |
| Every generator exports a share of its own region's shards, on one agreed cut | Divides the rest by the number of machines, and keeps it off the links. Not timed here |
| Asset IDs in the dump as differences | 72 to 62 MB. We expected far more: Snappy had already found the repetition |
| Checker: repeated keys are joined by a 128-bit hash and never re-encoded, strings alias one copy of a call, and a listing's search results merge by state | A `retry-storm` history: 91 to 67 CPU-seconds, 2.4 to 1.7 GiB |
| Checker: the tables' values in slabs instead of one object each | 65 to 58 CPU-seconds. Not kept: it would share containers with the product, and zero tens of MB for every simulator seed |

Export and check together, with `GOMAXPROCS=8`, three alternating runs each on a busy machine: 176 to 184 CPU-seconds and 2.4 to 2.7 GiB
before, 70 to 77 and 1.6 GiB after. The first change alone gave only 29–30 s against 24–27 s on a quiet machine at 6M players, which is why
the second followed. The checker is bound by cache misses and the collector, and still runs on one machine.

Dividing the export introduced a gap that a test caught: a part whose connection to a restarted node was still in its backoff
exported 10 of 12 replicas and reported no error. Each part now waits until it sees its own region healthy.

## Linearizability

The plan was Porcupine on every key. Its search is exponential in the number of concurrent calls, and a hot auction has thousands.
But a key's states are totally ordered, by version for a player and by timestamp for a listing. Each answer then gives an interval
of states, and one sweep over real time finds any pair that cannot be ordered. That covers rejections too: `bid_too_low` must not
complete before the bid that made it true was sent. Porcupine remains for players, whose model has content (balances, leases,
freezes); each step carries its rank by version, so a correct history never backtracks.

Credits from other players are not calls on the key. Modelling them as operations with open intervals would bring the exponential
search back, so a gap in the versions makes the balances unknown until the next read.

## A suspended machine

Two backlog runs on commit c9f301c reported 16,532 and 83,947 violations, and only the counts were kept. We suspected that week's changes to
forwarding, checkpoints and the client. Pausing the generator, the nodes or random processes for up to 16 s reproduced nothing in three runs.

Six more runs on the first kind of host printed the violations, and the difference between the wall clock and the monotonic one:

| Step of the wall clock | 0 (three runs) | 0.5 s | 9.2 s | 79.6 s |
| --- | --- | --- | --- | --- |
| Violations | 0 | 0 | 12,394 | 28,941 |

The host had suspended the virtual machine, whose wall clock then stepped forward. Listings expired at their time, and left the searches. But the generator's
times are monotonic, so the checker took those expiries to be in the future and reported G6. The two first runs had taken about 20 and 85 s longer than usual, which fits;
their histories are lost, so that is an inference.

We then set the clock by hand, 20 s into a run at scale 0.02, and checked each history with both checkers:

| Step | 0 | +9 s | +80 s | −9 s |
| --- | --- | --- | --- | --- |
| Violations, all G6, by the old checker | 0 | 7,163 | 30,867 | 0 |
| By the first replacement below | 0 | 0 | 0 | 0 |

| Replacement | Result |
| --- | --- |
| No clock: a listing may be absent if the response's token covers its end, and that precedes the shard's next creation of a listing | Rejected by an independent reviewer as weaker. With a planted jump of 4 s in the shards' time, the old check reported 268 violations and this one none |
| The token's condition, and the old limit widened by the step that the generator records | Chosen. Without a step it reports whatever the old check did. The token's condition also found a planted removal 0.5 s early (18 violations against 0) |

The reviewer also noticed that a partial sale excused a listing's absence; now only its end does. A run with a step is invalid.

## Wrong guesses

- A message with no object ID was taken for a transfer. Settlements have none either, so an auction that closed during the dump
  was reported as an undelivered transfer (2 of the first 300 simulator seeds). The lane decides now.
- Requests in one log entry have one timestamp. Two confirmations by one party and one by the other looked like a confirmation
  after the commit (2 of 300).
- The audit compared the counted value with `Totals.GetHeld`. That method later changed from "minted − sunk + received − sent" to a
  count of the state, which made the check compare the state with itself. Every run stayed green; the planted-defect test, written
  afterwards, failed. The audit now does that arithmetic itself.
