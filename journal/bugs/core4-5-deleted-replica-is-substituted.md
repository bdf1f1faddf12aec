# core4-5: an old disk substituted the vote of a replaced node

- **Found by** a tester, a model.
- **How it showed.** An old disk with two voters took the replaced one for lost, promoted the demoted node, and served an old balance.
- **Cause.** An unchanged topology counted as proof that the voter had not left, although that topology had replaced it.
- **Fix.** A tombstone is a later configuration, which forbids the substitution. See [the design](../deleted-replicas.md).
- **Tests.** `TestOldDiskDoesNotSubstituteADeletedReplica` failed before.
- **Cost.** That of the tombstones. The restarted survivor of two voters no longer needs an override after a topology change.
