# limits4-8: one player's searches by name blocked all searches

**Found by.** A tester, a model.

**How it showed.** With 55,000 item types, 19 searches a second of 43 short words, each in a new locale, made every other search fail or wait.

**Cause.** The cache of words was keyed by the caller's spelling and locale, and a miss scanned the names of all languages. The estimate counted spaces, but commas separate words too. The search slots were first come, first served.

**Fix.**

- The key is the word's collation weights and the longest locale that the catalog has. Each locale has a text of its own.
- A right key is not enough, because a catalog has more frequent fragments than the cache holds. After two uncached frequent words, a search compares further ones only with the names that are left.
- The estimate counts words. Subjects take turns at the slots, a stage has a bounded charge, and a player's [work is limited](../measured-costs.md).

`BenchmarkUncachedNameSearch` has 200,000 assets in five languages, an alphabet of six letters and an empty cache. One run each, on a busy machine:

| Length of the words | Before | After |
| --- | --- | --- |
| 1 | 159 ms | 75 ms |
| 2 | 860 ms | 64 ms |
| 3 | 545 ms | 21 ms |
| 4 | 65 ms | 2.8 ms |

The first two rows are words that most names have. Those are few, and stay cached.

**Tests.** `TestEquivalentWordsAndLocalesShareOneLookup`, `TestSearchOfManyFrequentWordsLooksUpFew`, `TestEstimateOfASearchCountsWordsHoweverTheyAreSeparated`, `TestCallersTakeTurnsAtTheSearchSlots`, `TestCostlySearchesHaveShortStages`. In the script no search is slow or refused.

**Cost.** After a catalog update, the index checks each asset's names once instead of in each lookup. With 200,000 assets that took 47 ms instead of 24.
