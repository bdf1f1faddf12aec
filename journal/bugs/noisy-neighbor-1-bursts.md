# noisy-neighbor-1: bursts of claims and of catalog updates delayed other players

**Found by.** A tester, a model, with new seeds: 279 and 414 ms where catalog updates met a million rewards. The claims were found by a model while it timed the scenario's new callers.

**Causes and fixes.** Each is from execution traces or the nodes' logs.

| Cause | Fix |
| --- | --- |
| A player's first 48 claims of 50,000 stacks, of 5 ms each, were small enough for one entry | The sequencer adds the player's deliveries to a claim's cost, so such claims take an entry each, and other keys precede them |
| A turn's cost was estimated from its bytes, so every replica applied that entry on its event loop, for 150 to 260 ms. The small last part of a catalog update could do the same | A costly command keeps the following turns off the loop, as does a catalog update |
| A status made the event loop wait for each running turn, so one shard's long turn stalled all, once a second under a monitor | The status waits for that shard alone, off the loop |
| Each update made every index node build a suffix array, while searches scanned | [Indexes that are built in one pass](../catalog-updates.md#the-indexes-of-a-new-revision) |

**Measured.** Five regions with 3M players at the scenario's rates, on a virtual machine of 32 cores: name searches, claims, resumed streams, eight catalog updates and two millions of rewards in 36 s, the last two overlapping.
Three alternating runs each with random seeds. The figures are the worst p99 of the progress lines, in ms, and the histories were not checked.

| | Before | After |
| --- | --- | --- |
| Name searches | 76, 88 | 46, 58 |
| Claims | 274, 311 | 46, 46 |
| Resumed streams, with a send lag of 26, 28; 24, 4 | 71, 82 | 80, 48 |
| The first million rewards | 49, 53 | 55, 52 |
| Catalog updates, and the second million | 598 with up to 17 cores of steal time; 95 with up to 6 | 65, 89, each with up to 5 |
| The third run, with 11 to 23 cores of steal time from its start | 721 | 291, in the 15 s that it had time for |

The baseline was 46. So the claims' gain is proven, and that of the catalog is in CPU time: the nodes' peaks during the updates alone fell from 14 cores to 10 or 11.
On a quiet host the old code did not reproduce 279 or 414 ms. It did as soon as the host withheld CPU time, which began with an update's peak of demand. That is the likely cause of the report, but not a proven one.
The first three fixes were measured only together. Locally on a loaded machine, they took the claims from 278 to 46 ms.

**Still above the target of 75 ms.**

- The overlap of catalog updates and rewards, at up to 89. The rewards then run at about 200,000 a second, since the pacer sees only the event loop's delay.
- 300 streams that resume at once, at up to 80, and at 71 to 108 with two regions and the generator on 8 shared cores. A trace showed 300 TLS handshakes in the generator's run queue, with a collection.
  A process of its own for heavy callers was not built. Two changes of the Go client gained nothing there, in five bursts each:

  | Change | Worst p99 of a burst, ms |
  | --- | --- |
  | None | 71 to 108 |
  | At most half of the processors decode ledger batches | 79 to 124 |
  | That, and 125 connections a second for each processor | 120 to 184 |

- A closed loop of 16,000 mints that saturates 8 cores stays live work, and gave its bystanders 139 and 166 ms at its start. They were under a tenth of the load, for which the live pool is [150 ms](../fair-scheduling.md).

**With the shorter commit rounds,** at 75b8acfe on 16 CPUs of a shared machine, in valid runs whose histories were checked:

- The same callers with 1.2M players had a worst second of 53 ms, in one run while the machine was nearly idle.
- The whole scenario, in one run, kept 81 ms for its first 18 callers, and then **missed the limit**: 180 at the statuses, 324 at the freezes, and 1,049 in the second second of the million rewards, beside catalog updates. Every caller finished.
  The machine's load average rose to 126 meanwhile, its disk was contended, and seconds after the catalog updates were slow too. So that run neither shows nor excludes a remaining cause, and it needs repeating on a quiet machine.
- The first second of the statuses is a lead. It had 48 ms in one run before these changes and the shorter rounds, and 180, 320 and 414 in three on a loaded machine since. It was not traced.

**Tests.** `TestEntryHasFewClaimsOfAPlayerWithManyDeliveries`, `TestTurnsAfterACostlyCommandLeaveTheEventLoop`, `TestCatalogUpdateLastsFromItsFirstPartUntilAfterItsLast`, `TestStatusLeavesARunningTurnForLater`,
`TestSearchAfterAnUpdateExaminesFewNames` and `TestPropertyIndexOfAnUpdateSortsOnlyItsChanges`.

**Cost.** The leader decodes each claim once more. While checkpoints are behind, a claim of seven or more deliveries is refused like other costly writes. A search for a rare word in 200,000 names takes about 30 µs more.

**On a quiet machine** the whole scenario then had 57, 72 and 58 ms at bb13507e, against 114, 86 and 98 for c57a456f, alternately and with every history checked. The 279 and 414 ms of the report did not recur in those three old runs.
