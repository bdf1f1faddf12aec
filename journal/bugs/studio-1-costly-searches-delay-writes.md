# studio-1: costly searches delayed writes

**Found by** a model, with the `loot-arena` workload.

**How it showed.** On 16 cores that six nodes shared with the generator, the p99 of writes exceeded 150 ms in half of the seconds, and reached 500.

**Cause.** Those cores were saturated, and searches by properties were 30% of the cell's work. Within a node, searches that waited for a slot also ran ahead of the log's and the peers' goroutines.

**Fix.** Such searches [cost about half](../search-properties.md#exact-digests-and-plans-that-count-their-trees), they [yield their processor](../studio-workloads.md#with-spare-cores-and-without) while some wait,
and [a collection](../memory.md#the-indexs-leaves) no longer marks the index's leaves.

**Still open.** At 0.4 of the size on eight shared cores, the worst second had 78, 95 and 255 ms. No test shows this, because only a timed run can.

**At full size on 16 cores, d6760f87 was worse than c57a456f in each of three alternating pairs.** The host was contended, and the generator lagged in all six runs. Every audit passed.

| | c57a456f | d6760f87 |
| --- | --- | --- |
| The median second's write p99, ms | 116, 172, 92 | 227, 8,046, 210 |
| Its read p99 | 82, 26,098, 60 | 10,181, 11,911, 10,181 |
| Seconds of 30 with a write p99 over 150 | 12, 20, 8 | 29, 30, 21 |
| Successful writes per second | 65,500, 63,900, 65,500 | 61,600, 59,800, 62,600 |

The cause is not traced. The changes that add work on a saturated machine are hedged and redirected searches, the yields above, the longer queueing of searches, and short rounds.

**Tests.** `TestDigestsDecideFiltersOfWholeBuckets`, `TestContendedSearchesYieldTheirProcessor` and `TestCostlySearchesHaveShortStages`. `experiments/studio-workloads/run.sh loot-arena` measures the latency.

**Cost.** On a saturated node, other work may take up to half of the search slots' time. No format changed.
