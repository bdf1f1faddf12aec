# An earlier opening of a hidden drop of version 3 was not checked against `max_listing_duration`

- **Found by** a model that read [fixes10a-2](fixes10a-2-hidden-auction-with-bid-closes-early.md).
- **Cause.** Its auctions that have had a bid keep their `closes_at`, so an earlier opening lengthens them, but the check skipped every hidden drop.
- **Fix.** Only an auction's shard knows of a bid, and one needs a missed postponement. So the creator checks each such drop that has been rescheduled before.
- **Tried.** Checking all of them. A script of `TestDropScripts` failed, which opens a drop a year early.
- **Test.** `TestEarlierOpeningsOfAHiddenDropOfVersion3StayWithinTheLongestDuration`.
- **Cost.** Such a drop without any bid can get `invalid_duration` too, and must then be created again.
