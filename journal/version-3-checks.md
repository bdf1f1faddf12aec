# What the fixes of cluster version 3 cost, and how they were checked together

## Speed

Alternating runs on an idle machine of 32 vCPUs. Every run was valid and had no violation.

| | 7db0073 | Version 3 |
| --- | --- | --- |
| `transfer-peak --scale 0.05`, writes/s (92e9882) | 858,549, 881,406, 861,322 | 853,006, 828,332, 856,390 |
| Per CPU-second | 71,724, 85,310, 82,121 | 82,363, 81,279, 83,263 |
| `launch-day --seed 1`, worst bystander p99 in ms (85aa47a) | 116, 58, 41 | 44, 36, 58 |
| Writes per CPU-second | 948, 1,005, 997 | 974, 994, 990 |

The host withheld 148 CPU-seconds in the run with 116 ms.

## The scripts of the first list of bugs

At 27cca3e, 76 of 77 pass. The other is [backup-10](bugs/backup-10-restore-deployed-twice.md), whose file says why.
At 6d98438, seven of the eight cases from other systems' bug reports pass. `reads_survive` expects equal reads after a restore, where drop versions, unsold serials and an open
draw's seed now change on purpose. It also concatenates the `uncancelled_regions` of each page. It shows no other difference.

## The recorded check

A model that had not written the code recorded clients' requests under 37 kinds of fault, with about 130 rules that detect 20 of 20 planted defects. At 80b97c8, three runs of 240 s had no violation:
cells of three, cells of five, and an upgrade from 7db0073 with a rollback. They had 167,235 writes, 251,203 reads and 85 fault episodes.
The check has no clock faults, stalled disks, lost unsynced writes, restored worlds or client libraries.

## Not tried by a new tester

5b28757, 211a756, 3bbc51f, 0c7ada3, 87e39fc, 330dc4f and the console's fix for a lost token.

## Leads that nobody has tried to reproduce

- A retried watch keeps the attempt timeout of its whole wait, so a second stalled node may still time it out. A `wait_ms` just above 30,000 may become valid in a retry.
- If the deciding region is cut off from a drop's creator, `drop close` and `drop cancel` say that regions which have applied the action have yet to.
- A hidden auction with a bid may be unreadable during a cut from the drop's creator (G8-2). Reading an ended hidden auction costs a lookup that an unused ID does not.
- A drop action that is decided before its region hears of a missed outage may still close a due auction.
- `status` does not show that a node refuses buys because it cannot date them.
- Seen once each: a TypeScript event loop that is blocked for 1.2 s turned `stale_lease` into `unknown`, and one new world of 351 accepted no connection. Its logs were lost.
