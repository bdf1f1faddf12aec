# fixes9b-1: after a load ended, searches omitted the session's own listing

- **Found by** a tester, a model. For about 20 s after a burst, up to 25% of the searches after a write had `missing_regions`. No release had it.
- **Cause.** The wait for a token was short in a region that counted as busy, and it counted so for 30 s after the load.
- **Fix.** The learned schedule is gone. A search waits the full 400 ms unless the feed is silent or catching up. See [token-waits.md](../token-waits.md#when-a-search-waits).
- **Test.** `TestSearchOfHealthyFeedHasNoMissingRegions/end_of_burst`.
- **Cost.** A slow shard holds a search with a newer token for up to 400 ms again, instead of 160.
