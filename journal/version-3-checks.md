# What the fixes of cluster version 3 cost, and how they were checked together

## Speed

Alternating runs of 7db0073 and 3163299 on a machine of 32 vCPUs. Every run was valid and had no violation.

| | 7db0073 | Version 3 |
| --- | --- | --- |
| `transfer-peak --scale 0.05`, writes/s | 841,262, 922,314, 931,915 | 883,059, 914,826, 893,880 |
| Per CPU-second | 69,999, 89,806, 89,865 | 85,888, 89,061, 87,530 |
| `launch-day --seed 1`, worst bystander p99 in ms | 125, 68, 55 | 72, 41, 39 |
| Writes per CPU-second | 962, 971, 987 | 971, 964, 966 |
| Bytes between regions per write | 125, 125, 125 | 206, 194, 207 |

The host withheld 92 CPU-seconds in the run with 125 ms, and 56 in that with 72 ms. In three runs of 5376e76 and three of its parent, it withheld up to 369, and two exceeded 150 ms, one of each commit.
A part of the added traffic is [the reads of a drop](bugs/reader-3-control-of-another-shard.md).

## The scripts of the first list of bugs

At fa5684b, 76 of 77 pass. The other is [backup-10](bugs/backup-10-restore-deployed-twice.md), whose file says why.
At 6d98438, seven of the eight cases from other systems' bug reports pass. `reads_survive` expects equal reads after a restore, where drop versions, unsold serials and an open
draw's seed now change on purpose. It also concatenates the `uncancelled_regions` of each page. It shows no other difference.

## The recorded check

A model that had not written the code recorded clients' requests under faults, and checked them against the promises. Each of its 147 rules failed on a corrupted record.
It judges a freeze [at `closes_at`](open-time.md#bugs-of-this-cause), as an earlier checker did only after it had flagged nine sales whose player was frozen between the close and its late settlement.

At fa5684b, after the last change to the nodes, there were six runs of 180 s: cells of three, cells of five, and four upgrades from 7db0073. They had 277,920 writes, 354,140 reads and 130 fault episodes.
No value was lost or duplicated, and no rule failed in version 3. Three failed before a finalization:

| Rule | When |
| --- | --- |
| A new stream started 2.4 s early | In version 2, where [that bug](bugs/stream-starts-early-during-a-stall.md) remains |
| A sold listing lacked `unreachable` | While every node ran 7db0073, which has [auditor-1](bugs/auditor-1-old-listings-after-restart.md) |
| One transfer got `not_tradable` when the checker saw no binding | 11 s into a run, so by its schedule on 7db0073. Its record was not kept, and two runs of that seed did not repeat it |

Those runs had no clock faults, lost unsynced writes, stalled disks, client libraries or console.

## Leads

None of these has been shown to break a promise on real processes.

- By reading: a draw's `closes_at` is its creator's, so it lacks a concurrent pause or a trading outage that only other regions know of, without a `stale` mark.
- By reading: while a region's clocks are ahead, old listings get `unreachable` that much later. In version 2 a service still gets `drop_not_found` for an unannounced draw that has entries.
- By reading: `computeDueTime` sees only 64 periods, so more blocks after a deadline may move `closes_at`.
- The console's dialogs rely on the order of tasks in headless Chromium. No other browser was tried. A dialog that stays open for 13 s can make an earlier switch miss its `not_after`; that switch stays listed.
- Seen once: a node exited with status 2 instead of 1 on a full disk. Its log was cut off.
- Seen once: a reschedule stayed `pending` for 6 s while its creator was cut off, in version 2. It did not repeat in version 3.
- A repair that deletes its copy early takes 3 to 11 s instead of 1 s, for an unknown reason.
- Postponed `list_drops` reads are charged less than they cost. Other players' mints took up to 341 ms on a busy machine.
- In a fuzzer of drop controls, two auctions with a bid and three reschedules closed about 2.7 s late. Under load, three closed about 1.4 s late, once.
  The first is probably the documented rule that a reschedule never shortens an auction with a bid, and that a late one leaves the whole duration. In the test world, with up to three reschedules behind a cut,
  282 of 1,000 auctions closed up to 8 s after the last opening plus the duration, 244 of them with a bid. Those rules explain each, and each ended at its `closes_at`. The fuzzer's own runs were not repeated.
- With a wrong clock, one recovery after the loss of two disks took 17 s. A wrong clock seems to block shard moves.
- A simulated cell with links of 25 to 30 kB/s lost its leaders under 500 writes/s, and had unfinished writes 30 s later.
- By reading: `claim_deliveries` without amounts, and a transfer of items with attributes, are charged far less than they cost.
- By reading: a browser throttles a background tab's timers, which lengthens the TypeScript client's timeouts of four ticks.
- Seen once: a new world of 351 accepted no connection. Its logs were lost.
