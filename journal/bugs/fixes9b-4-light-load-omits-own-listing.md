# fixes9b-4: under a light load, searches omitted the session's own listing

- **Found by** a tester, a model. With 190 writes/s and no fault, 17% of the searches after a write had `missing_regions`. No release had it.
- **Cause.** A region counted as busy by the mean of its shards' entries. One idle shard holds it back by up to 110 ms, so it counted as late, and a search waited only 53 ms.
- **Fix.** The learned schedule is gone. A search waits the full 400 ms unless the feed is silent or catching up. See [token-waits.md](../token-waits.md#when-a-search-waits).
- **Test.** `TestSearchOfHealthyFeedHasNoMissingRegions/light_load`.
- **Cost.** A slow shard holds a search with a newer token for up to 400 ms again, instead of 160.
