# record-1, record-2: search and leaderboards with an outdated catalog

**Found by.** A model checking its record of requests against the promises.

**How it showed.** While one region was cut off from the first during a catalog update, its searches by category or name left out a listing of a new
item type without a mark, and a new category was a final error. A leaderboard of a new currency lacked that region's players.

**Cause.** A node resolves a category or name in its own catalog, but gets listings from every region directly. A shard reported no score for a
currency that it did not know.

**Fix.** The index notes the regions that have listed an item type which no installed catalog defines, and such a search names them in
`missing_regions`. An unknown category gets the same check as an unknown asset. The leaderboard needed no change of its own: from cluster version 3 [a
message waits for the catalog of its source](economy-1-K21-record-3-outdated-catalog.md), so no shard has a balance in an unknown currency.

**Tests.** `TestTextSearchNamesTheRegionOfAnUnknownItemType`, `TestUnknownCategoryIsFinalOnlyIfTheCatalogIsCurrent`; `record-1.py`, `record-2.py`.
