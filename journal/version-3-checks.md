# What the fixes of cluster version 3 cost, and how they were checked together

## Speed

Alternating runs on an idle machine of 32 vCPUs. Every run was valid and had no violation.

| | 7db0073 | Version 3 |
| --- | --- | --- |
| `transfer-peak --scale 0.05`, writes/s (1dbd565) | 867,314, 821,835, 918,789 | 866,104, 868,761, 909,122 |
| Per CPU-second | 73,340, 80,908, 89,627 | 83,842, 84,802, 88,819 |
| `launch-day --seed 1`, worst bystander p99 in ms (85aa47a) | 116, 58, 41 | 44, 36, 58 |
| Writes per CPU-second | 948, 1,005, 997 | 974, 994, 990 |

The host withheld 148 CPU-seconds in the run with 116 ms.

## The scripts of the first list of bugs

At 1dbd565, 76 of 77 pass. The other is [backup-10](bugs/backup-10-restore-deployed-twice.md), whose file says why.
At 6d98438, seven of the eight cases from other systems' bug reports pass. `reads_survive` expects equal reads after a restore, where drop versions, unsold serials and an open
draw's seed now change on purpose. It also concatenates the `uncancelled_regions` of each page. It shows no other difference.

## The recorded check

Models that had not written the code recorded clients' requests under faults, failing disks and lost unsynced writes included, and checked them against the promises. Each of the 230 rules that they exercised failed on a corrupted record.
Two rules were then changed to judge a freeze [at `closes_at`](bugs/restriction-during-deferred-close.md). One of them had flagged nine sales whose player was frozen between the close and its late settlement.

At 1dbd565 there were three runs of 240 s: cells of three, cells of five, and an upgrade from 7db0073. They had 181,130 writes, 297,659 reads and 74 fault episodes.
One rule failed, 13 times: [a new stream delivered events from before its opening](bugs/stream-starts-early.md).
Those runs had no clock faults, TypeScript client or console.

## Not tried by a new tester

d83d897, cdc9c5e, d53b27b, 1b1266f, the fixes of repairs-1 and repairs-2, the eviction order of 36a28e1, and the revert 0df4938. 83ecfee had no targeted run.

## Leads

- A bid that an uncertain leader defers may delay other bids or a cancellation. A bucket of a version 1 drop may sell early to a region with fast clocks.
- Seen once: a slow node of five accepted an expired token after losing its two peers.
- Seen once each in the recorded check: a reschedule stayed `pending` for 6 s while its creator was cut off, in version 2, and a selling drop was `stale` without a fault.
- Postponed `list_drops` reads are charged less than they cost. Other players' mints took up to 341 ms on a busy machine.
- `status` reports a node that missed two key files as silent.
- In a fuzzer of drop controls, two auctions with a bid and three reschedules closed about 2.7 s late. Under load, three closed about 1.4 s late, once.
  The first is probably the documented rule that a reschedule never shortens an auction with a bid, and that a late one leaves the whole duration. In the test world, with up to three reschedules behind a cut,
  282 of 1,000 auctions closed up to 8 s after the last opening plus the duration, 244 of them with a bid. Those rules explain each, and each ended at its `closes_at`. The fuzzer's own runs were not repeated.
- With a wrong clock, one recovery after the loss of two disks took 17 s. A wrong clock seems to block shard moves.
- A simulated cell with links of 25 to 30 kB/s lost its leaders under 500 writes/s, and had unfinished writes 30 s later.
- By reading: `claim_deliveries` without amounts, and a transfer of items with attributes, are charged far less than they cost.
- By reading: a browser throttles a background tab's timers, which lengthens the TypeScript client's timeouts of four ticks.
- Whether a read of an ended hidden auction takes measurably longer than that of an unused ID was inconclusive twice.
- Seen once: a new world of 351 accepted no connection. Its logs were lost.
