# U36: an auction that has ended can answer `bid_too_low`

- **Found by** a model that read [economy-6](economy-6-sold-auction-bid-too-low.md).
- **Cause.** A shard rejected on a cached floor if it could not ask the auction, or was asking already. A floor outlives its auction. So did the check of a leader's bid against its own leading one.
- **Fix**, from version 5, for every sale, expiry and seller's cancellation. A settlement says for how long, up to 1 s, the auction must stay open: until `closes_at`, and not at all with a buyout price or while its seller can cancel.
  The bidder's shard counts that from its own request, so no two cells' clocks are compared. After it, low bids share requests to the auction; see [fixes13b-2](fixes13b-2-low-bids-refused.md).
  A leader who cannot pay for a second bid sends a low one without funds.
- **Tests.** `TestFloorOfASoldAuctionRejectsNoBid`, `TestLeadingBidOfASoldAuctionRejectsNoBid`, `TestOldFloorRejectsNoBid`.
- **Open.** An operator's `remove_listing` can end any auction at any moment, so for 1 s the answer can still be `bid_too_low`. `TestRecentFloorOfARemovedAuctionRejectsNoBid` is the expected failure.
  Shared requests for every low bid would close that, but add a round trip to each low bid on every hot auction, which its own region answers in 10 ms. Not tried: a removal that stops issuing durations and takes effect 1 s later.
- **Rejected.** A new code for "too low or closed", which every program would have to learn. `insufficient_funds` for the leader's low bid, which `TestLeaderRaisesBidWithOnlyTheDifference` showed to be the usual case.
- **Cost.** A low bid takes a round trip if its auction has a buyout price or no bid, or closes within a round trip.
