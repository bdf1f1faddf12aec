# ledger-2: catalog updates that queued during a cut stopped a region at the heal

**Found by** a model testing the ledger on real processes. Release 7db0073, which sends whole catalogs, does not have it.

**Symptom.** After 20 changes of a fee during a cut, at 200,000 assets, the other region accepted no write for 35 to 76 s, and a node took 3.8 GiB.

**Cause.** For each patch, each shard encoded, decoded, validated and indexed the whole catalog, and added a copy to its checkpoint. Patches are small, so one entry had all of them,
and the node's cache had only the latest revision. Log replay and a follower's catch-up did the same work.

**Fix.** `ApplyPatch` and `MergePartial` validate only the patch, and share with the previous revision whatever it leaves unchanged. A node's shards share each revision that is still in memory.
A checkpoint writes the catalog once.

At about 200,000 assets, with six shards per node, `GOMAXPROCS=2` and an overloaded machine, in one run each:

| Case | Before | After |
| --- | --- | --- |
| Longest time without a write after the heal, 20 fee changes | 35 s and 76 s | 0.1 s |
| The same, if each update also adds an asset | not run | 1.3 s |
| A bystander's worst mint during 8 fee changes, without a cut (K53) | 1.74 s | 0.09 s |
| The same, if each update also adds an asset | not run | 0.11 s |
| From the start of a node that missed 20 fee changes to a healthy world | 46 s | 2.3 s |

**Not chosen.** One patch per entry would leave the work as it was. Building only the last revision of a run would change results, because messages between two patches use the earlier one.

**What remains.** A patch that changes or adds an asset copies the array of assets, about 10 ms per shard at 200,000: see [K53](reports-6-K53-large-catalog.md).

**Cost.** `FindAsset` folds the letter case of the name, because one map now serves lookups and the check for duplicates. No format or result changes.

**Tests.** `TestQueuedCatalogUpdatesDoNotRebuildTheCatalog` counts allocated bytes and stored copies, and fails without the fix. `TestPatchedCatalogEqualsOneBuiltFromAllAssets`, `TestShardsShareEachRevisionOfARunOfPatches`.
