# U36: an auction that has ended can answer `bid_too_low`

- **Found by** a model that read [economy-6](economy-6-sold-auction-bid-too-low.md).
- **Cause.** A shard rejected on a cached floor if it could not ask the auction, or was asking already. A floor outlives its auction. So did the check of a leader's bid against its own leading one.
- **Fix**, from version 5, for every sale, expiry and seller's cancellation. A settlement says for how long, up to 2 s, the auction must stay open: until `closes_at`, and not at all with a buyout price or while its seller can cancel.
  The bidder's shard counts [half of that](fixes18a-2-floor-aged-by-slow-clock.md) from its own request, so no two cells' clocks are compared. After it, low bids share requests to the auction; see [fixes13b-2](fixes13b-2-low-bids-refused.md).
  A leader who cannot pay for a second bid sends a low one without funds.
- **Tests.** `TestFloorOfASoldAuctionRejectsNoBid`, `TestLeadingBidOfASoldAuctionRejectsNoBid`, `TestOldFloorRejectsNoBid`.
- **An operator's removal** can end any auction, so for 1 s the answer was still `bid_too_low`. Now the auction's shard defers the removal of an auction that can have issued a duration by 2 s of cell time, and issues none meanwhile.
  Such an auction has no buyout price, so only its close could sell it, and that completes the removal instead. No duration outlasts a close. A gap counts as 50 ms, so a step of the clocks neither skips nor prolongs the delay.
  A drop's cancellation has no delay, which is [fixes18a-1](fixes18a-1-cancelled-drop-bid-too-low.md).
- **Tests of that.** `TestRecentFloorOfARemovedAuctionRejectsNoBid`, which was the expected failure, and its neighbours in `removal_test.go`.
- **Rejected for removals.** Ending the auction at once and delaying only the operator's answer: a client could read `cancelled`, or get `listing_closed`, and then `bid_too_low`.
  Moving the auction's deadline, which stands still while trading is off. Shared requests for every low bid, which add a round trip on every hot auction, where the bidder's region answers in 10 ms.
- **Rejected.** A new code for "too low or closed", which every program would have to learn. `insufficient_funds` for the leader's low bid, which `TestLeaderRaisesBidWithOnlyTheDifference` showed to be the usual case.
- **Cost.** A low bid takes a round trip if its auction has a buyout price or no bid, or closes within about two round trips. The removal of any other auction takes 2 s longer.
