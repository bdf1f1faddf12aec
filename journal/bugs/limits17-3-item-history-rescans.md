# limits17-3: each page of an item's history scanned all its entries on a shard that it had left

**Found by** a tester, a model.

**How it showed.** One subject read the histories of 64 items with 20,000 updates each. Another player's ledger reads had a median of 1.5 s, and over half were refused.

**Cause.** Only the last entry tells where an item went, and `readItemEntries` scanned from the first to find it. `ScanItem` also went on through the uncheckpointed records after its visitor had stopped.

**Fix.** `VisitLastItemEntry` searches the records in memory backwards. The store scans only forwards, so it is bisected with scans of up to 32 rows. An item with fewer entries needs one.
`ScanItem` skips the blocks before its start and after its end. A reverse scan in `kv.Reader` would have changed each of its implementations.

**Tests.** `TestPageOfAnAbsentItemReadsFewOfItsEntries`, `TestVisitLastItemEntryAgreesWithScanItem`.

**Cost.** One more short scan on a shard that the item has left, and on every shard without the item for a later page that has a position there. The scan queue is still fair by serial, not by caller.
