# economy-6: a sold auction answered `bid_too_low`

**Found by** a model testing the economy's rules, with `sold_auction_bid_too_low.py`.

**Symptom.** A low bid got `bid_too_low` after the same player's buyout. Any shard that had learned a least bid answered so for as long as it cached it.

**Cause.** The cached floor outlived the auction, and the winner's settlement did not say that it had closed.

**Fix.** From version 3 that settlement does. A shard also forwards a low bid unless it has a request on the auction in flight, whose answer updates the cache, or cannot reach the auction.
In those two cases the answer can still be `bid_too_low`, with `rejected_by_fact`; without them every low bid on a hot auction would go to its shard.

**Cost.** One more request in flight per shard and auction. Such a bid takes a round trip, and its hold and refund are in the ledger.

**Tests.** `TestEndedAuctionIsClosedForEveryBidder`, `TestShardForwardsOneLowBidAtATime`. The script passes. The bidder of `TestFactsRejectWithoutRoundTrip` no longer wins,
because a winner's shard knows of the close; its assertions are unchanged.
