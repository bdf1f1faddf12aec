# A buyer read its drop as `scheduled`, or got `drop_not_found`

- **Found by** a model checking a record of requests under slow disks. With syncs of 300 ms in the creating cell, 9 of 12 reads after a successful purchase or entry were stale. Promises BR-12, G6-1 and DR-13.
- **Cause.** Each shard opens a drop by the time of its own log. The creator answered from its last entry until the opening was [500 ms overdue](drop-hidden-by-stale-time.md).
- **Fix.** The leader postpones such a read until it has applied the announcement or opening. That starts 100 ms early, because another cell's clock may be that far ahead, and up to 500 ms earlier if timestamps show that one is.
- **Cost.** Reads of a drop and its auctions wait around those two instants, for at most 1.1 s. A shard postpones 8,192 reads, and refuses further ones retryably. A model testing the fix exceeded its first limit of 256 by polling 200 auctions.
- **Second fix.** A region whose clocks are over 500 ms ahead sold while the creator answered `scheduled`. A longer wait would let one wrong date block every scheduled drop's reads.
  The drop is now `stale` if the latest timestamp of any cell, or the time of the reading node's, has reached the opening or announcement. In the fast region a player gets `unavailable` instead of `drop_not_found`.
  With clocks 3 s ahead, 8 of 8 reads after a purchase were wrong before, and none is now. After such clocks are corrected, drops that open within the timestamps' remaining lead are `stale` needlessly.
  A model testing that found two more cases. A starting node used its own fast clock, and so revealed a hidden drop for 0.4 s: only a confirmed time counts now. `list_draw_entries` lacked the check: after `drop_not_found` it reads the drop too.
- **Open.** Through a node of another region, that buyer still gets `drop_not_found`. That node cannot tell clocks that are fast from clocks that were, because timestamps keep their lead.
  In the second case nobody has announced the drop, and any other answer would reveal it (DR-6). Refusing every unused ID too would hide it, but for twice the clocks' error, which can be days.
- **Tests.** `TestReadAtTheOpeningOfADropWaitsForItsEntry`, `TestManyReadsAtTheOpeningOfADropWait`, `TestDropIsNotScheduledOnceARegionWithFastClocksHasOpenedIt`, `TestDropReadDoesNotPrecedeTheTimeOfItsRegion` and `TestOnlyAConfirmedTimeShowsThatAnAnnouncementIsDue`.
  `TestDropThatAnotherRegionHasAnnouncedIsNotReportedMissing` has the expected failure.

**Fixed** from cluster version 4, which [dates no control](../drop-controls.md). `TestDropScripts` has the schedule, and replaces the expected failure.
