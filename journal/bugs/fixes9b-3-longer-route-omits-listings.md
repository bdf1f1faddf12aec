# fixes9b-3: after a round trip rose, searches omitted a remote write

- **Found by** a tester, a model. After a round trip rose from 80 to 250 ms, a fifth of the searches with a writer's token had `missing_regions`, for 45 s. No release had it.
- **Cause.** The feed counted as late against the shortest delay that it had ever had, so a search waited only 53 ms.
- **Fix.** The learned schedule is gone. A search waits the full 400 ms unless the feed is silent or catching up. See [token-waits.md](../token-waits.md#when-a-search-waits).
- **Test.** `TestSearchOfHealthyFeedHasNoMissingRegions/longer_round_trip`.
- **Cost.** A slow shard holds a search with a newer token for up to 400 ms again, instead of 160.
