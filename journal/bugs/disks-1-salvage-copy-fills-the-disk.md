# A salvage copy filled the disk (disks-1)

**Found by** a model testing disk faults on three real nodes. It flipped one bit in the live state of a node whose disk was 71% full.

**Symptom.** The node exited with `no space left on device` at every start. This was a regression of [the salvage copies](salvage-deleted-the-last-intact-copy.md).

**Cause.** `salvage-1` kept the discarded replica's files until its replacement was complete, which needed their space.
An older race had the same effect: the store deleted the replica with a tombstone, and the replacement could arrive before the compaction.

**Fix.** A start that follows a salvage excises the unused generations, which drops their files at once.
And the node deletes its copies early if storing their obsolete files again would leave the disk nearly full, provided that a peer has all history of each damaged shard.
It asks for an empty range of history, which only a complete replica answers. That holds for 7db0073 too, so no format changes.
That answer [missed damage which the peer had not read](early-deletion-trusts-unread-peer.md).

| Hazard | Guard |
| --- | --- |
| The peers are damaged too, or cut off | They refuse or do not answer, and the copy stays. An answer counts for 1 s of monotonic time, and not across a restart |
| Only the copy's log has an acknowledged entry | A discarded replica's shard must have a leader |
| A crash after the excision | The replica has no checkpoint, so the next start discards it again |

**Rejected, by reasoning.** Deleting the copy whenever the disk is nearly full would delete the last intact records again.
Comparing the free space with the whole copy's size would give the copy up from 50% usage, for any damage.

**Cost.** A node that lacks the space has no copy if all its peers find damage to the same records afterwards.
A node that must keep its copy for one shard [pauses the repair](kept-copy-fills-the-disk.md) of another before its disk is full. Nothing delays a snapshot until the deletion, which is polled every 100 ms.

**Tests.** `TestOnlyADiscardedReplicaIsExcisedAtStart` fails without the excision. `TestPeerHistoryIsConfirmedOnlyByACompleteReplica`, `TestExcisedFilesRemainOnlyInTheSalvageCopy`
and `TestRepairNeedsSpaceForObsoleteFilesAndTheReserve` cover the conditions of the early deletion. Only the reproduction, which needs a mount, combines them.
It now ends healthy at the first start, with and without its pause of the peers.
