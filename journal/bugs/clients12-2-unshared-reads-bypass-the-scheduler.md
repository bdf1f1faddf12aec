# clients12-2: shared reads and watches of different objects bypassed the scheduler

- **Found by** a tester, a model.
- **How it showed.** Beside 20,000 `get_drop` of different IDs, or 45,000 watches of future versions, a game server's writes had a p99 of 313 to 980 ms.
- **Cause.** The exemption was for the kind of request, whether or not its read was shared.
- **Fix.** The read itself is scheduled, in the flow of any of its waiters. See [the design](../scheduled-service-reads.md), which has the numbers and the cost.
- **Tests.** `TestSharedReadsOfDifferentObjectsAreScheduledInTheirCallersFlow`, `TestReadOfAWatchedOwnerStartsWhenAnyViewersFlowAdmitsIt`.
