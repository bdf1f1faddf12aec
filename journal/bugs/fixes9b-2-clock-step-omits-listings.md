# fixes9b-2: after a clock step back, searches omitted the session's own listing

- **Found by** a tester, a model. After all clocks stepped back by 400 ms, 60% of the searches after a write had `missing_regions`, for over 4 minutes. No release had it.
- **Cause.** The wait compared the feed with the shortest delay that it had ever had, which followed a change by only 1 ms per second.
- **Fix.** The learned schedule is gone. A search waits the full 400 ms unless the feed is silent or catching up. See [token-waits.md](../token-waits.md#when-a-search-waits).
- **Test.** `TestSearchOfHealthyFeedHasNoMissingRegions/clock_step_back`.
- **Cost.** A slow shard holds a search with a newer token for up to 400 ms again, instead of 160.
