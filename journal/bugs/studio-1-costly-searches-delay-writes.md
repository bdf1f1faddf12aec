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

## The regression

All runs below had the full size on one half of a quiet machine of 32 vCPUs, while another variant ran on the other half. They ended after the load, without the final checks.
The host's speed varied more than most variants do.

**Reads of 10 s are no regression.** c57a456f sheds searches here too, and its slowest took 23 to 42 s, where the client's timeout now ends them. Sixteen cores are too few for the wave's peak.

**Writes that took seconds were one.** Of runs of 17 s, these had a second with a write p99 over 2 s:

| Nodes | Runs |
| --- | --- |
| c57a456f, with either client | 0 of 6 |
| 8d1f961e: unchanged, with the old client, without hedges and redirections, or without the yields | 6 of 12, and some in each variant |
| The same without the searches' grace period, half of them also without all of those and with long rounds | 1 of 6 |

**Cause.** Searches are paced only once their queue is overloaded, and [the grace period](searches-refused-after-a-pause.md) postponed that by 300 ms. Writes were refused meanwhile, and their retries became bulk work.

**Fix.** A node that has been busy for 350 ms gives searches no grace period. With 150 ms, the backlog of a short pause was refused again. Six simultaneous pairs of 13 s, without their first second:

| | c57a456f | With the fix |
| --- | --- | --- |
| The median second's write p99, ms | 172, 194, 228, 190, 176, 159 | 170, 169, 194, 179, 179, 166 |
| The worst second's | 425, 1,961, 796, 349, 363, 1,743 | 265, 378, 442, 497, 442, 442 |
| Seconds of 12 over 150 ms | 6, 9, 10, 8, 10, 7 | 7, 10, 11, 9, 10, 10 |
| The median second's read p99, s | 10.0, 8.7, 9.1, 13.9, 11.3, 8.4 | 8.2, 8.1, 8.4, 9.8, 8.5, 7.9 |
| The median search with several ranges, ms | 159, 76, 85, 255, 172, 96 | 517, 276, 6,115, 7,153, 5,653, 336 |

Without the fix, six such runs had worst seconds of 298 to 629 ms four times, and 5,653 and 6,115. **Searches are worse than c57a456f's in the median,** and 1,600 to 10,000 of that kind failed in a run, where it answered them late.
The full 30 s were run only with the threshold of 150 ms. The median second had 202, 179 and 194 ms against 198, 169 and 153, and the worst 497, 363 and 442 against 537, 1,089 and 393.

**A second cause remains.** The [bound on unwritten history](../unwritten-state.md) makes this workload write 1.5 to 2.5 times as many bytes of checkpoints during a run. That is about 0.7 of the cell's 9.5 cores, and cancels the gain of the cheaper searches.
With ten times the bound, three of six runs shed no searches. It protects the node's memory, so it stays.

| Also tried | Result |
| --- | --- |
| No pacing of searches; charging them a thread's CPU time instead of the elapsed time | More searches were answered, but the median second's write p99 reached 2.3 and 6.7 s |
| Twice their minimum rate; promoting their retries after 500 ms instead of 5 s | No gain |
| Pacing them once writes are late on a saturated node | The worst seconds had 478, 2,039 and 442 ms |
| Pacing them once writes wait at all on one | 336, 537 and 336 ms, and no queue of writes was overloaded. Not adopted, because its effect on a drop's cheap searches was not measured |

A shed search is still retried for 10 s. Ending it sooner by default would break the promise that a heavy caller's requests wait and then succeed, so an interactive search needs its own timeout.

**Tests.** `TestSaturatedNodeGivesSearchesNoGracePeriod`, `TestDigestsDecideFiltersOfWholeBuckets`, `TestContendedSearchesYieldTheirProcessor` and `TestCostlySearchesHaveShortStages`. `experiments/studio-workloads/run.sh loot-arena` measures the latency.

**Cost.** On a saturated node, other work may take up to half of the search slots' time. No format changed.
