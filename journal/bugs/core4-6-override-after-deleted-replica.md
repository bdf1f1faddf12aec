# core4-6: an override discarded the writes of a stopped successor

- **Found by** a tester, a model.
- **How it showed.** After one lost disk, `status` advised an override, which continued from a lagging log.
- **Cause.** The replaced node's deleted replica counted as a second lost voter.
- **Fix.** Its tombstone names the successor, which the override awaits. See [the design](../deleted-replicas.md).
- **Tests.** `TestOverrideAwaitsTheSuccessorOfADeletedReplica` failed before.
- **Cost.** That of the tombstones.
