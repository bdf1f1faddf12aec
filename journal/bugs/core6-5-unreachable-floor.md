# core6-5: a stalled disk kept two healthy, restarted nodes from electing a leader

- **Found by** a tester, a model.
- **How it showed.** Both followers were killed, and the leader's disk stalled. After their restart, its shards had no leader until the stall ended.
- **Cause.** The stalled node reported entries that it had appended alone, and a restarted replica elects no shorter log.
- **Fix.** A replica that does not lead reports only what it has written, and a former leader omits the uncommitted entries of its own term. Omitting only unwritten entries is not enough: under load, it syncs some before the stall. An acknowledgement leaves before the event loop sees its write, so the write itself marks the batch. The model checker has both rules.
- **Tests.** `TestUncommittedEntriesOfAStalledFormerLeaderSetNoFloor` and `TestUnwrittenEntriesOfAStalledFollowerSetNoFloor` failed before.
- **Cost.** One atomic store for each log batch. It needs cluster version 5. A stalled node that alone has synced entries, as a follower or before its own restart, still sets the floor: those may be acknowledged writes.
- **Open.** That remainder is `TestMajorityElectsBesideARestartedNodeWithAStalledDisk`. A fix needs a transfer of entries from a node that does not lead, which was not built.
