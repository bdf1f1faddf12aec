# U25: a cut-off region opens a postponed drop at the old time

- **Found by** a tester, a model. **Open.** `TestCutOffRegionTakesNoPurchaseOfAPostponedDrop` is the expected failure.
- **Why it stays.** Behind a cut, a region has the same log and inputs whether or not the drop was postponed. It must open in the second case, so it opens in both. A permit from the creator
  [was designed and rejected](../drop-controls.md), because one stopped cell would then stop every region's drop. The result of the postponement names the region.
- **Not tried.** Auctioning a copy again, under a new listing ID, if its auction expired unsold at the old time. The old ID cannot reopen, because shards cache its close as a fact.
