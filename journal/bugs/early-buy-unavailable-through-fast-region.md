# early-buy-unavailable-through-fast-region: a buy before an opening, through a region with fast clocks, is refused instead of rejected

- **Found by** a model testing the dating of buys and the expiry of tokens on real processes.
- **Symptom.** All clocks of a region stepped by +450 ms. A buy through it for another region's player, 350 ms before the opening, got `unavailable` instead of `drop_not_open`. Its retry after the opening succeeded. No copy is sold before the opening. This is a regression of a2481e1, in cluster version 3.
- **Cause.** `isRejectedByClockLag` took any date after the opening as proof that the shard is early, also another cell's.
- **Fix.** From cluster version 3 a node marks a buy that it forwards to another cell. A shard before the opening refuses such a buy only if [its own latest possible time](drop-not-open-after-opening.md) reaches the opening. On real processes both attempts are now `drop_not_open`.
- **Cost.** One byte in such a command, and a copy of it on the receiving node.
- **Limit.** If the fast region dates an early buy after the opening, and the buy also reaches its shard after it, it counts from that arrival.
- **Test.** `TestOpeningDoesNotDependOnClocksOfReceivingRegion`, in the simulator.
