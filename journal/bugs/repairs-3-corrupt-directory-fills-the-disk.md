# corrupt-N keeps the space that the rebuild needs (repairs-3, open)

**Found by** a model testing repairs on three real nodes. It flipped one bit in the log of a node whose disk was 70% full.

**Symptom.** The node exits with `no space left on device` at every start. At 35% it repairs itself. 7db0073 is affected too.

**Cause.** `setContentsAside` keeps the whole store and log, and nothing deletes them, so the rebuild needs the space of a second store.

**No fix was tried.** Applying [the early deletion](disks-1-salvage-copy-fills-the-disk.md) to `corrupt-N` was rejected by reasoning. A peer confirms its history before its own scrub has ended,
so the directory may have the last intact copy of any record. The released documents also leave its deletion to the operator, who may be keeping one of an earlier failure.

**Left to try.** Deleting only the directory of the current rebuild, once every shard has a leader and a peer with a completed scrub. Or refusing snapshots on a nearly full disk, which would keep the node running but not repair it.

**Workaround,** not run: enlarge the disk, or move `corrupt-N` to another one.

**Test.** `TestRepairCanFreeTheStoreOfACorruptLog` is expected to fail. It shows the cause only, because a full disk needs a mount.
