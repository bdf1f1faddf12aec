# G5: a listing could close right after downtime

- **Found by** a model that compared the guarantees with docs/listings.md.
- **Symptom.** G5 promises 10 s after downtime. After gaps had renewed a grace period for 60 s, the next gap gave less, or nothing, so a queued bid could lose.
- **Cause.** The limit was [chosen](../open-time.md) so that a gap every 10 s could not keep an auction open forever. That trades a right answer for time.
- **Fix.** From cluster version 5 every gap gives a listing the whole grace period.
- **What failed.** Removing the limit for draws too. Seed 2 of the simulator then had a draw of the whole world that waited for one region's 12 power losses. G5 is about listings, so a draw keeps the limit, with a second cutoff that is stored only while it differs.
- **Tests.** `downtime.txt` of the market's scripts, `TestRandomFaultsGiveEveryListingExactlyItsOpenTime`, `TestRenewalsOfAGracePeriodAreLimitedOnlyForDrawsAndByEarlierRules`.
- **Cost.** A shard with a gap of over 1 s in every 10 s closes no listing and expires no order until that ends.
