# early-buy-unavailable-through-fast-region: a buy before an opening, through a region with fast clocks, is refused instead of rejected (open)

- **Found by** a model testing the dating of buys and the expiry of tokens on real processes.
- **Symptom.** All clocks of a region stepped by +450 ms. A buy through it for another region's player, 350 ms before the opening, got `unavailable` instead of `drop_not_open`. Its retry after the opening succeeded. No copy is sold before the opening. This is a regression of a2481e1, in cluster version 3.
- **Cause,** by reading. `isRejectedByClockLag` takes any date after the opening as proof that the shard is early. The command does not say which cell dated it, and a limit on the difference would not help: it is 450 ms in both cases.
- **Not reverted,** because a2481e1 ended [final rejections of valid buys](drop-not-open-after-opening.md), which are worse.
- **Left to try.** No fix has been attempted. Mark a command that another cell has dated, and refuse it only if the leader's logged `GetMaxCellTimeLag` reaches the opening.
- **Test.** `TestOpeningDoesNotDependOnClocksOfReceivingRegion`, an expected failure. It models the other region only by the date, so a fix must also mark its command as forwarded.
