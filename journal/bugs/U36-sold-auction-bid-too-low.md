# U36: a sold auction can answer `bid_too_low`

- **Found by** a model that read [economy-6](economy-6-sold-auction-bid-too-low.md).
- **Cause.** A shard rejected on a cached floor of any age if it could not ask the auction, or was asking already.
- **Fix, in part.** From version 5 a floor of over 1 s rejects nothing; the bid is refused instead. `TestOldFloorOfASoldAuctionRejectsNoBid`.
- **Open.** For 1 s after a sale the answer can still be `bid_too_low`. A buyout can happen at any moment, so only asking for every low bid is exact, and that sends a hot auction's whole load to one shard.
  Not tried: a floor that carries `closes_at`, which would be exact without a buyout price. `TestRecentFloorOfASoldAuctionRejectsNoBid` is the expected failure.
- **Cost.** During a cut, a low bid is `region_unreachable` instead of a final rejection.
