# `drop close` and `drop cancel` named a region that had executed the action

**Found by** a model testing recent fixes, on real processes.

**Symptom.** During a cut between the first region and a drop's creator, both commands repeated the action in the creator's region, and still printed it in `unconfirmed_regions`. The drop had no `announces_at`.
They did the same when they cancelled a drop that every region had closed unannounced.

**Cause.** A regression of [naming late regions](drop-cancel-omits-late-region.md). The command inferred whether the action had preceded the announcement, from a later read of the drop and the write's duration.
The read failed during the cut, and `unannounced` does not say which action ended the drop.

**Fix.** The deciding shard already computes the deadline for confirmations. From version 3 it records it in the result, as `confirmation_deadline`, and the command compares each repetition with it.
The read and the estimate are removed. Reading through the creator's region was rejected on paper: it fails while that region is down, and fixes neither the second symptom nor [retries](retried-drop-cancel-omits-late-region.md).

**Cost.** A field in `WriteResponse`, and an optional one in a broadcast's record. Before version 3 the commands count every repetition as a confirmation, as the released ones do.

**Tests.** `TestRepetitionConfirmsRegionOfUnreachableCreator` and `TestControlResultHasConfirmationDeadline`.
`TestRepetitionAfterAnnouncementStaysUnconfirmed` tested the removed code, and now tests `executeInRegions`. Its case of a failed read expected this bug, and is gone.
