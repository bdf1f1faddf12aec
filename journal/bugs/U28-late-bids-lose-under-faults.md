# U28: a bid that a fault delays past `closes_at` loses

- **Found by** a tester's recorded check, a model: 73 of 2,516 bids that were first sent 0.6 s before `closes_at`, under cuts and failovers. It was not run again, and no code was changed.
- **Cause.** The auction's log orders bids and the close, as G5 says. `TestBidDelayedPastCloseIsRefunded` shows the delayed bid and its refund.
- **No fix exists** for a cut, or a failover of the bidder's shard. The auction's shard has the same input whether a bid is delayed or was never sent. Waiting for every shard would stop an isolated region's auctions, against G8.
- **Not tried.** A short grace period after a failover of the auction's own shard that lasts under 1 s. Leaders change up to once a second at full scale, so it needs a bound of its own.
