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
