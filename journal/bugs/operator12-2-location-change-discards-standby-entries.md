# operator12-2: a change of the location made the standbys discard a lost region's log

- **Found by** a tester, a model, on real processes.
- **How it showed.** A protected region was lost during an outage of the archive. After `archive enable` of another location, neither could restore it.
- **Cause.** The standby stored the entries where they continued no chain, and dropped them. `archive disable` and `--no-standbys` made it drop them unstored.
- **Fix.** A restore reads the new location together with its predecessor, and a disabled standby keeps its entries. See [the decision](../archive-location-change.md).
- **Test.** `TestLostShardIsResumedAtALocationThatOnlyItsStandbyHasUploadedTo`, `TestRestoresFollowAChangeOfTheLocationAndTheKey`, `TestDisabledStoreKeepsItsEntriesUntilTheyAreStored`.
- **Cost.** Such a restore copies the shards' history. After `archive disable`, a standby keeps its last entries until it restarts or the archive is enabled.
