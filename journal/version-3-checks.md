# What the fixes of cluster version 3 cost, and how they were checked together

## Speed

Alternating runs on an idle machine of 32 vCPUs. Every run was valid and had no violation.

| | 7db0073 | Version 3 |
| --- | --- | --- |
| `transfer-peak --scale 0.05`, writes/s (14d1470) | 843,098, 877,358, 907,801 | 813,711, 890,877, 891,887 |
| Per CPU-second | 70,762, 85,368, 88,259 | 80,350, 86,929, 87,106 |
| `launch-day --seed 1`, worst bystander p99 in ms (85aa47a) | 116, 58, 41 | 44, 36, 58 |
| Writes per CPU-second | 948, 1,005, 997 | 974, 994, 990 |

The host withheld 148 CPU-seconds in the run with 116 ms.

## The scripts of the first list of bugs

At ebfc35a, 76 of 77 pass. The other is [backup-10](bugs/backup-10-restore-deployed-twice.md), whose file says why.
At 6d98438, seven of the eight cases from other systems' bug reports pass. `reads_survive` expects equal reads after a restore, where drop versions, unsold serials and an open
draw's seed now change on purpose. It also concatenates the `uncancelled_regions` of each page. It shows no other difference.

## The recorded check

Models that had not written the code recorded clients' requests under faults, stalled and failing disks included, and checked them against the promises. The rules detected 25 of 25 planted defects before their last edits.
Three rules were relaxed after false alarms. At 590ab2f, three runs of 240 s had no violation:
cells of three, cells of five, and an upgrade from 7db0073 with a rollback. They had 165,546 writes, 284,058 reads and 78 fault episodes.
Those runs had no clock faults, lost unsynced writes, TypeScript client or console.

## Not tried by a new tester

Every fix after 0accfe8, up to 590ab2f. No second reader has seen the test of `buys-refused-after-small-clock-steps` since it became an expected failure.

## Leads

- `status` reports a node that missed two key files as silent.
- In a fuzzer of drop controls, two auctions with a bid and three reschedules closed about 2.7 s late. Under load, three closed about 1.4 s late, once.
- With a wrong clock, one recovery after the loss of two disks took 17 s. A wrong clock seems to block shard moves.
- A simulated cell with links of 25 to 30 kB/s lost its leaders under 500 writes/s, and had unfinished writes 30 s later.
- By reading: `claim_deliveries` without amounts, and a transfer of items with attributes, are charged far less than they cost.
- By reading: a browser throttles a background tab's timers, which lengthens the TypeScript client's timeouts of four ticks.
- Whether a read of an ended hidden auction takes measurably longer than that of an unused ID was inconclusive twice.
- Seen once: a new world of 351 accepted no connection. Its logs were lost.
