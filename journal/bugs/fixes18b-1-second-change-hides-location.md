# fixes18b-1: after two changes, `archive show` hid a location with a cell's only writes

- **Found by** a tester, a model, on real processes. It was a regression of [fixes15a-5](fixes15a-5-down-cell-keeps-record.md).
- **How it showed.** A region was down during two changes of the location, returned with the first file, archived 20 writes there, and was lost. Nothing named that location, and after its deletion the restore had 1 of 21 gold.
- **Cause.** The first location was reached through the second, and inherited its being obsolete. Its own, later record was skipped as visited. A model test then showed that a returning cell also moves the world's last cut past what the copy has of the other shards.
- **Fix.** The latest record of each location counts, and a copy gives every predecessor a direct one. A copied shard's later end bounds the horizon. An upload to the predecessor voids the record's copies. See [the decision](../archive-location-change.md#a-model-of-the-rule).
- **Test.** `TestLocationSchedules`, `TestRandomLocationSchedules`.
- **Cost.** Each check of a record also finds the ends of the first shard and of the copied ones.
