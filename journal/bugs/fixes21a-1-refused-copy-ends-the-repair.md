# fixes21a-1: the refusal of an old salvage copy also ends the archive's repair (open)

- **Found by** a tester, a model. It takes damage on every disk of a cell, which is outside the fault model.
- **How it shows.** A shard had moved back to nodes with an old `salvage-1`, and its new metadata was damaged on all three. It had no leader until the old copies were deleted, and was then repaired in 9 s.
- **Cause.** The fix of [fixes19a-3](fixes19a-3-returning-shard-installs-deleted-replica.md) ends the whole shard's rebuild when a tombstone refuses one state. That fix stays, because a deleted replica that returns is worse than a repair that waits.
- **Not tried.** Ending the rebuild only if the latest salvaged log is the deleted replica's too.
- **Test.** `TestRefusedOldCopyLeavesTheRebuildOfALaterReplica` is the expected failure.
