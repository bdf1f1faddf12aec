# U25: a cut-off region opens a postponed drop at the old time

- **Found by** a tester, a model.
- **Fixed**, from version 5: an auction that expired unsold at the old time, whose copy was never minted. A scheduled drop's definition says that it may be postponed, until the creator's log has opened it and tells every shard.
  Until then an auction without a winner gets up to 10 s more whenever it is due, and the postponement restarts it. Three scripts at the end of `announcements.txt` in `TestDropScripts` show it, and the deadline checker has the rule.
- **Cost.** One message to each shard at the opening of a scheduled drop with auctions. While the creator is down or cut off from before the opening, such auctions stay open, and a later bid can win one.
- **Rejected.** Waiting only while the creator's region is unreachable: after a heal, the auction can be due before the queued postponement arrives. A second auction under a new ID, since a drop's listing IDs are derived from its definition.

## Open

`TestCutOffRegionTakesNoPurchaseOfAPostponedDrop` is the expected failure.

**The early sale has no fix.** Behind a cut, a region has the same log and inputs whether or not the drop was postponed. G8 makes it open in the second case, so it opens in both. A permit from the creator
[was designed and rejected](../drop-controls.md), because one stopped cell would then stop every region's drop. The result of the postponement names the region.

**Its waiters stay pending until the new opening**, a close or a cancellation. Once their claims cover the stock, that region answers `sold_out`, and G2 promises that every copy then sells.
A refund breaks that promise, and serving them at the heal breaks the other regions' shares. So there is no fix for a drop whose early demand has reached its stock.

**A refund below that demand was built, and failed.** When the postponement arrived, a bucket that knew of fewer admitted requests than copies answered its waiters `drop_not_open`, and lowered its admitted count.
Every existing test of `drop` passed. But a bucket knows only a lower bound of the demand, and another may have counted its waiters: with 6 copies, the south admitted 4 and refunded 2,
while the west, which had heard of the 4 and was then cut off, sold its 2 and answered `sold_out`. Only 4 copies sold, against G2. `TestSoldOutThatCountsTheWaitersOfAMissedPostponementIsTrue` is that schedule.

| Safe variant, not built | Why not |
| --- | --- |
| Refund once every bucket has reported under the new opening, and let buckets discount a peer's undecided waiters | It needs a version for each peer and a second kind of waiter in the counts that decide `sold_out`. It helps only if the early demand is above a region's share and below the whole stock, which a rush passes in milliseconds |
| Count no waiter until the creator has confirmed the opening | No bucket could answer `sold_out` during a cut or while the creator's cell is down, also in a drop that nobody postpones |
