# fixes14a-2: idle watches of remote listings delayed shared reads

- **Found by** a tester, a model. It was a regression of the fix of [clients12-2](clients12-2-unshared-reads-bypass-the-scheduler.md), and was never released.
- **How it showed.** Beside a client's 10,000 watches of another region's listings on a node without an index, its `get_drop` took 2.2 s instead of 0.3 s, and a hot listing of its own region up to 3.4 s.
- **Cause.** The watches' periodic reads shared one queue with the reads that answer requests. That queue started about 2,700 reads a second, because a read that waits for the WAN counts for up to 100 ms.
- **Fix.** Periodic reads have classes of their own. Reads for watches of remote listings have a pool that grows twelvefold while the node has spare CPU time. [The design](../scheduled-service-reads.md#periodic-and-remote-reads) has the numbers and the cost.
- **Tests.** `TestFirstPollDoesNotWaitInTheQueueOfPeriodicReads`, `TestRefreshStartsBeforeTheWaitingPollsOfItsFlow`, `TestOnlyRemoteReadsGetSpareCapacity`.
