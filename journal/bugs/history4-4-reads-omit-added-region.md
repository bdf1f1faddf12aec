# history4-4: a node that had missed `add-region` omitted the region, unmarked

- **Found by** a tester, a model, on real processes.
- **Symptom.** Exports with `is_last`, item histories, winners and the trail lacked the region.
- **Cause.** Each asked the shards of the layout that the node had when the request arrived.
- **Fix.** The first answer brings the layout up to date. A handler then runs again, and an export ends with `unavailable` ([outdated-layouts.md](../outdated-layouts.md)).
- **Test.** `TestOutdatedNodeAsksTheAddedRegionInEveryReadOfAllRegions`, `TestOutdatedNodeRepeatsARegisteredHandler`, `TestExportThatOpenedWithAnOutdatedLayoutHasNoLastBatch`.
