# restore-1: the audit reported listings that version 1 had pruned as lost

- **Found by** a model testing the fix of K22 (`restore-1.py`). That fix had introduced it.
- **Cause.** The check assumes that nothing above the oldest pruning mark is pruned. Version 1 pruned past listings that were still open, and the first mark after the upgrade is below those.
- **Fix.** A shard that was upgraded from version 1 skips the check, because nothing records where its pruning ended.
- **Cost.** In such a shard only the comparison of replicas finds a lost closed listing, as before the fix of K22.
- **Test.** `TestListingsThatVersion1PrunedPastAnOpenOneAreNoLoss`.
