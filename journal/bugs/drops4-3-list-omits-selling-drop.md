# drops4-3: `list_drops` omitted a selling drop, and named no region

- **Found by** a tester, a model (`list_omits_selling_drop.py`).
- **Cause.** A region counted as complete once any of two shards had answered, but a new drop may not have left its creator's cell.
- **Fix.** The list merges a shard of every cell, and names a region if any of its cells does not answer.
- **Test.** `TestListOfDropsHasEveryCellsDropsOrNamesRegion`. **Cost.** One read per cell instead of per region, in parallel.
