# K49, second part: a stall beside a failed machine cost up to five times its length

- **Found by** a model measuring stalls with one node of three down. It took the excess for the backlog's CPU time, without a profile.
- **How it showed.** At 25,000 writes/s, stalls of 600 and 1,000 ms had a write p99 of 1,040 to 1,620 and of 2,100 to 4,900 ms.
- **Cause.** A trace of the queues every 50 ms showed that the nodes served the whole backlog within 150 ms. But three limits took it for an overload, and the clients' retries of an `overloaded` call are paced by their budget.
  A shard's queue shed every write that had waited 100 ms. The node's scheduler refused what had waited 500 ms, or made it bulk work. And a shard shed the reads that it could not serve within 100 ms of their common confirmation.
- **Wrong guess.** That the scheduler was the only cause: without its limits, the stall of 1,000 ms still cost 2,160.
- **Fix.** A shard's queue restarts its waits after one stall. The scheduler refuses only bulk work during a stall of a needed node, and for 100 ms and half of its length afterwards. A read may be queued for half of its wait for the confirmation.
  With the first alone, writes cost 1.07 times the stall at 25,000 writes/s, but reads 1.4, and both over 2.3 at 40,000. [fast-failover.md](../fast-failover.md#detection-again) has the result of all three.
- **Tests.** `TestBacklogOfOneStallIsNotShed`, `TestBacklogOfACellStallIsServedWithoutRefusals`, `TestOnlyTheStallOfANeededNodeLeavesABacklog` and `TestReadsThatHaveWaitedForAStallGetTimeToDrain`.
- **Cost.** During such a stall a node holds the requests that it would have refused, up to each stream's limit. The stall's own length [remains](K49-cell-without-one-machine.md).
