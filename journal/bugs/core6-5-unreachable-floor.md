# core6-5: a stalled disk kept two healthy, restarted nodes from electing a leader

- **Found by** a tester, a model.
- **How it showed.** Both followers were killed, and the leader's disk stalled. After their restart, its shards had no leader until the stall ended.
- **Cause.** The stalled node reported entries that it had appended alone, and a restarted replica elects no shorter log.
- **Fix.** A replica that does not lead reports only what it has written, and a former leader omits the uncommitted entries of its own term. Omitting only unwritten entries is not enough: under load, it syncs some before the stall. An acknowledgement leaves before the event loop sees its write, so the write itself marks the batch. The model checker has both rules.
- **Second fix.** A stalled node that alone had synced entries, as a follower or before its own restart, still set the floor, and rightly: those may be acknowledged writes. A replica that is below its floor for 0.8 s without a leader now copies them from that node's memory (`log_copy.go`). It adopts only a log that ends after its own, which by leader completeness has every entry of its own that can be committed. It acknowledges nothing, and raises its term if it replaces entries, so that no leader counts on the replaced ones. The model checker has this step as `copiesLaterLog`.
- **Tests.** `TestUncommittedEntriesOfAStalledFormerLeaderSetNoFloor`, `TestUnwrittenEntriesOfAStalledFollowerSetNoFloor`, `TestMajorityElectsBesideARestartedNodeWithAStalledDisk`, `TestAcknowledgedEntriesAreCopiedFromANodeWithAStalledDisk` and `TestCopiedEntriesReplaceADivergentTail` failed before.
- **Cost.** One atomic store for each log batch, and two message kinds. Both fixes need cluster version 5.
- **Limit.** Entries that the stalled node has already dropped from its memory are not copied. Only a peer on an old disk, beside one that lags by more than a checkpoint, lacks those: a third fault in the cell.
