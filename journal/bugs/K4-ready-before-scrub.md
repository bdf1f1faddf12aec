# K4: a node was ready after 20 s, whatever its scrub had verified

- **Found by** a model reading the docs. It was not reproduced on processes, which needs a store that takes over 20 s to read. Promise FM-4.
- **Cause.** A timer set the store as trusted, also after a scrub that had failed with an error such as `EMFILE`. Hidden damage to live state and the then permitted
  next disk fault left one voter.
- **Fix.** There is no timer. A store of up to 8 GiB is verified whole. A larger one is ready once every table outside `Host.ListRepairableRanges` is verified: the loss
  of those ranges costs a replica no vote. Version 1 repairs no range, so it waits for the whole pass. A failed pass is repeated after 10 s instead of a day.
- **Rejected.** Waiting for the whole pass: at 64 MiB/s, 4.5 hours for each TiB and node of a rolling restart.
- **Cost.** A node with a slow disk, or a large store of version 1, takes longer than 20 s to become ready. Damage to sealed history could still stay hidden until the next disk
  fault, which is [U13](U13-ready-before-history-is-scrubbed.md).
- **Tests.** `TestScrubExceptSkipsOnlyTablesWithinTheRanges`, `TestReplicaKeepsItsIdentityAfterLosingItsRepairableRanges`,
  `TestDamagedHistoryFoundDuringAnotherRebuildLosesNothing`. `TestStoreIsNotTrustedWhileItsScrubFails` fails with the timer.
