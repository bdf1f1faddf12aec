# studio-1: costly searches delayed writes

**Found by** a model, with the `loot-arena` workload.

**How it showed.** On 16 cores that six nodes shared with the generator, the p99 of writes exceeded 150 ms in half of the seconds, and reached 500.

**Cause.** Those cores were saturated, and searches by properties were 30% of the cell's work. Within a node, searches that waited for a slot also ran ahead of the log's and the peers' goroutines.

**Fix.** Such searches [cost about half](../search-properties.md#exact-digests-and-plans-that-count-their-trees), they [yield their processor](../studio-workloads.md#with-spare-cores-and-without) while some wait,
and [a collection](../memory.md#the-indexs-leaves) no longer marks the index's leaves.

**Still open.** At 0.4 of the size on eight shared cores, the worst second had 78, 95 and 255 ms. The full size on 16 cores was not run again. No test shows this, because only a timed run can.

**Tests.** `TestDigestsDecideFiltersOfWholeBuckets`, `TestContendedSearchesYieldTheirProcessor` and `TestCostlySearchesHaveShortStages`. `experiments/studio-workloads/run.sh loot-arena` measures the latency.

**Cost.** On a saturated node, other work may take up to half of the search slots' time. No format changed.
