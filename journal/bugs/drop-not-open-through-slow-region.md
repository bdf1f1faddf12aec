# drop-not-open-through-slow-region: a buy after an opening, through a region with slow clocks, was rejected

**Closed** by [the interval](../clocks.md#time-as-an-interval); see `TestBuyThroughSlightlySlowRegionIsNotRejectedAfterOpening`. The rest describes cluster version 3.

- **Found by** a model testing the dating of buys and the expiry of tokens on real processes.
- **Symptom.** All clocks of a region stepped by -450 ms. A buy through it for another region's player, 250 ms after the opening, got a final `drop_not_open`. The second release has the bug too. The tolerance for clock offsets in docs/drops.md is about the order of buys, so it does not clearly cover this.
- **Cause.** `reserveBuy` compared the opening with `ReceivedAt`, which is the slow region's time. To the shard, the buy was an early one on a slow path.
- **Fix.** From cluster version 3 the shard answers a [marked buy](early-buy-unavailable-through-fast-region.md) with its time instead, and leaves the key unused. That time minus the receiving node's, when the answer arrives, is a lower bound of the offset.
  The node adds it to the date, [up to the opening](later-buy-wins-through-slow-region.md), and repeats the buy. If the bound exceeds 100 ms and the date is still early, the node cannot know, and answers `unavailable`. On real processes the buy is now `ok`.
- **Not chosen.** Dating the buy by its arrival in the player's cell would let [an early buy on a slow path win](buy-before-opening-wins-through-delayed-node.md).
- **Cost.** A second round trip for a buy through another cell that is dated before an opening and arrives after it. Right clocks get the same answers as before.
- **Limit.** The bound is short by the time that the answer takes. If the region is slow by less than that plus 100 ms, a buy that follows the opening by less than the answer's time can still be rejected.
  An offset within the answer's time gives the same measurements as right clocks, an early buy and an asymmetric path; 100 ms is the tolerance of a cell's time.
- **Test.** `TestOpeningDoesNotDependOnClocksOfReceivingRegion`, in the simulator. `TestBuyThroughSlightlySlowRegionIsNotRejectedAfterOpening` has the expected failure.
