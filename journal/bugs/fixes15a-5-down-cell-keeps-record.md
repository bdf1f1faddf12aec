# fixes15a-5: while a cell was down, the previous location stayed named

- **Found by** a tester, a model, on real processes.
- **How it showed.** Five retentions after a change, `status` still named the previous location. After its deletion, both restores refused and advised deleting the record by hand.
- **Cause.** One object, the record, meant both "restores read that location" and "the operator must keep it". Only the first shard's leader deleted it, and only once every leader had uploaded a checkpoint.
- **Fix.** The record lists the shards that `enable` has copied completely. Every node and command derives from it whether the location is obsolete, and the record stays. See [the decision](../archive-location-change.md#one-rule-for-the-dependency).
- **Test.** `TestCopyEndsTheDependencyAfterTheRetention`, `TestIncompleteCopyKeepsTheDependency`, `TestUploadToThePreviousLocationOutdatesACopy`.
- **Cost.** From one retention after a change until the location is obsolete, each node lists every shard's checkpoints once per checkpoint interval. A command does so once per record.
