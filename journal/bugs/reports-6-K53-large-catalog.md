# reports-6, K53: a large catalog could not be updated

**Found by** a model reading the list of faults, and a model that reproduced it with `large_catalog_cannot_be_updated.py`.

**Symptom.** With 50,000 of the permitted 200,000 assets, changing a fee got "request size exceeds the limit".

**Cause.** The request had the whole file.

**Fix.** Of a file that exceeds a request, the command sends the rules, the changed assets and the digest of the whole. The shard merges them and checks the digest, which also rejects
a concurrent change. The key's fingerprint has only the digest, because a retry finds other assets unchanged. Shards get [a patch](economy-1-K21-record-3-outdated-catalog.md).
A higher request limit was not chosen: every token would get it.

The script passes. On six nodes with six shards each, three updates of a catalog of 180,000 to 200,000 assets passed, one of which added 19,999, and then the audit.

**The stall.** A bystander's worst mint took 1.8 to 2.3 s in those updates, on an overloaded machine, because shards rebuilt the whole catalog in apply.
Since the fix of [ledger-2](ledger-2-queued-catalog-updates.md) it takes about 0.1 s for an update of a fee or of one asset.

**The rest, [since removed](../catalog-updates.md).** Some work still grew with the catalog: the digest on the first shard, the record in the next checkpoint, and a copy of the assets for each patch that changes one.
So 20 such patches that arrive together stop a region of six shards for 1.3 s at 200,000 assets. Removing that needs another representation of the catalog, which was not tried.

In `noisy-neighbor`, updates of 20,000 assets each gave writes a p99 of 180 to 380 ms and reads up to 700 ms (one cell on 8 shared cores, one run). The profile of all processes had 16% in rebuilding
the name index, inside searches by name, which wait for it, and 13% in `reserveCatalog` and `applyCatalogPatch`, which a shard's other requests wait for. Neither is a caller's queue, so [the scheduler](../fair-scheduling.md) cannot help.

**Cost.** A field in `UpdateCatalog` and in the command. One update adds or changes at most 3.9 MB of assets.

**Tests.** `TestCatalogLargerThanARequestIsUpdated`, `TestPartialCatalogMustGiveTheCatalogOfItsDigest`, `TestFeeUpdateDoesNotRewriteEveryAsset`.
