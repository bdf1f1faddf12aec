# fixes19a-2: before finalization, a move's source deleted the only logs of acknowledged writes

- **Found by** a tester, a model, on real processes. It is outside the fault model, and the fourth release has it too.
- **How it showed.** Two nodes of a move's source discarded the moving shard's replica, and the third lacked 8 mints. Both deleted `salvage-1`, and `status` advised an `override`.
- **Cause.** The repair counted as complete once the node's other replicas were ready. The discarded replica had no group, and no shard is unconfirmed before cluster version 5.
- **Fix.** The repair is incomplete until the copies' logs have been read, and while one belongs to a shard that has neither a group nor a confirmed absence. Unreadable logs count as none.
- **Test.** `TestSalvagedLogWithoutAGroupIsNeededUntilALeaderConfirmsTheAbsence` covers the rule. Only the tester's script covers its use by the cleanup.
- **Cost.** Such a copy stays until finalization, even if the move has ended. That extends the open part of [fixes19a-3](fixes19a-3-returning-shard-installs-deleted-replica.md) to nodes with other replicas. We prefer a quarantined old replica to a deleted only log.
