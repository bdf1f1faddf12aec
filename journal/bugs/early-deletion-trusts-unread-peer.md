# A node short of space deleted the last intact copy, because a peer had not read its own

**Found by** a model reading [the early deletion of salvage copies](disks-1-salvage-copy-fills-the-disk.md). Another reproduced it on three real nodes: it deleted tables of live state on a disk that was 68% full,
and zeroed the middle of both running peers' blob files.

**Symptom.** The node deleted `salvage-1` while its repair was incomplete. It never became ready, even on an enlarged disk.

**Cause.** A peer confirmed its history from its list of missing ranges. That list has only the damage that the peer has read, and a scrub runs once a day.

**Fix.** Before the deletion, one complete peer of each shard reads every record that the node lacks, and then confirms again. Damage makes it reopen its store, as any read does.
Meanwhile the node copies no history, and on a nearly full disk an empty replica accepts no snapshot.

| Hazard | Guard |
| --- | --- |
| The peer stops, reopens its store or gets a snapshot | Its answers have another source, or stop. After 5 s another peer starts from the first key |
| A follower lacks entries that a discarded replica had | An empty replica starts a verification only with the leader |
| An answer without records is stored as an empty range | It has its own message kind, which the history receiver never gets |
| The copy has a shard that has moved away, or entries that an `override` dropped | The copy stays. The node lists its replicas and compares their terms |
| A crash leaves a part of a copy | A copy is renamed to `salvage-partial` first, which the next start deletes |

**Cost.** The repair starts after one read of the missing records, at up to 80 MiB/s. Cluster version 3 has two more messages, which omit the records. Version 2 uses ordinary requests and discards
their answers, so a peer on 7db0073 is verified too. Only a node that lacks the space does any of this.

**Limits.** Damage that follows the peer's read, or that its caches hide, is a second bad disk during a repair. Peers that all run on [old disks](K2-cell-on-old-disks.md) pass the verification.

**Tests.** `TestPeersWithLatentDamageConfirmNoHistory` and `TestVerificationDoesNotCombinePeers` fail without the read, `TestVerificationStoresNoHistoryAndTheRepairFollows` without the deferral,
and `TestPowerLossDuringRemovalLeavesAWholeSalvageCopyOrNone` without the rename. `TestCopiedReplicasRequireTheOwnerAndAReplicaOfEach` and `TestCopyFromBeforeAnOverrideIsNotVerifiable` check the fourth guard.

The reproduction now keeps the copy. With [a limit on copying that was later reverted](kept-copy-fills-the-disk.md), and once its disk was enlarged, the cell repaired itself, the audit passed, and no retry of 800 changed.
With intact peers the node was ready after 1.9 s. Each case ran once.
