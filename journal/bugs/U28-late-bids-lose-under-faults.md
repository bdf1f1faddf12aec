# U28: a bid that a fault delays past `closes_at` loses

- **Found by** a tester's recorded check, a model: 73 of 2,516 bids that were first sent 0.6 s before `closes_at`, under cuts and failovers.
- **Cause.** The auction's log orders bids and the close, as G5 says. Only a gap of over 1 s started a grace period, and most failovers are shorter.
- **Fix**, from version 5, for a failover of the auction's own shard. A leader marks its first entry, and an auction that becomes due within 2 s of it is prolonged to the end of those,
  as for [a refused bid](defaults-4-auction-closes-while-bids-are-refused.md) and with the same bound of 60 s. Only that shard's log decides it, so an isolated region still closes its auctions.
  An auction that was due before the failover, and only awaited its settlement, stays closed.
- **Tests.** `TestBidSentBeforeTheCloseSurvivesAFailoverOfTheAuctionShard`, `TestBidThatAFailoverDelaysPastTheCloseWins`, `TestRepeatedFailoversProlongAnAuctionForABoundedTime`, `TestFailoverReopensNoAuctionThatAwaitsItsSettlement`. The deadline checker has the rule.
- **Cost.** Such an auction closes up to 2 s later, also after a planned handover, and a bid that was sent after its old `closes_at` can win it.
- **Rejected.** A short grace period of the shard's clock. It would delay fixed-price listings and draws too, and needs the sweep's scan, which adds [about 100 ms for 500,000 listings](../open-time.md#what-a-gap-publishes) to each failover.
- **No fix exists** for a cut, or a failover of the bidder's shard. The auction's shard has the same input whether a bid is delayed or was never sent. Waiting for every shard would stop an isolated region's auctions, against G8.
  The winner is still the highest bid that the shard accepted before the close, as the brief and G5 promise, so this is not among the known issues. `TestBidDelayedPastCloseIsRefunded` shows the delayed bid and its refund.
