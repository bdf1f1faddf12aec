# corrupt-N keeps the space that the rebuild needs (repairs-3)

**Found by** a model testing repairs on three real nodes. It flipped one bit in the log of a node whose disk was 70% full.

**Symptom.** The node exits with `no space left on device` at every start. At 35% it repairs itself. 7db0073 is affected too.

**Cause.** `archiveCorruptStore` keeps the whole store and log, and nothing deletes them, so the rebuild needs the space of a second store.

**Fix.** The directory gets an empty file `REBUILDING`, which the node removes once all its replicas are ready. If the rest of the rebuild would leave the disk nearly full,
the node deletes the directories with that file, after [a peer has read every record that it lacks](early-deletion-trusts-unread-peer.md). With enough space it deletes nothing.

| Hazard | Guard |
| --- | --- |
| The operator keeps the directory of an earlier failure | It has no `REBUILDING`. Nor does a renamed one count |
| The directory is another node's or another world's | Its store must name this node and epoch |
| It has the last intact copy of a record | The guards of the verification |

**Cost.** A node that lacks the space keeps no damaged files for a diagnosis. A released binary ignores the file, and does not remove it.

**Second fix.** If the manifest or the owner's record was unreadable, nothing proved whose data the directory had, and it stayed. Its `owner-*` file now names the epoch and the node, and its log the replicas
and their terms. Every replica in that log must be this node's. A directory without that file or a readable log as well still stays, since it may be anybody's.

**Tests.** `TestRepairCanFreeTheStoreOfACorruptLog` was the expected failure. `TestOnlyTheDirectoryOfAnUnfinishedRebuildIsRemoved` and `TestCopiedReplicasRequireTheOwnerAndAReplicaOfEach` check the guards.
`TestRepairCanFreeAStoreWithACorruptManifest` required the store to be readable, and now requires the log and the owner's file. `TestCopyWithDamagedMetadataIsVerifiableOnlyAfterTheOverride`
checks that they suffice, and `TestUnreadableCopyRequiresTheOwnersFileAndLog` the guards.

On three real nodes, with one bit flipped in a log, and one run each. Where the node became ready, the audit passed and no retry of 800 changed.

| Disk | Result |
| --- | --- |
| 72% full, without the fix | Exits with `no space left on device` |
| 62% full | Ready after 3.8 s |
| 72% full, with six kills during the rebuild | Ready after 6.9 s |
| 72% full, in cluster version 2 with both peers on 7db0073 | Ready after 3.4 s |
| 20% full | Ready, and `corrupt-1` stays without `REBUILDING` |
| 68% full, and both peers have unread damage to the same records | Not ready, and `corrupt-1` stays |
