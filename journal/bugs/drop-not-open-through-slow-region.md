# drop-not-open-through-slow-region: a buy after an opening, through a region with slow clocks, is rejected (open)

- **Found by** a model testing the dating of buys and the expiry of tokens on real processes.
- **Symptom.** All clocks of a region stepped by -450 ms. A buy through it for another region's player, 250 ms after the opening, got a final `drop_not_open`. The second release has the bug too. The tolerance for clock offsets in docs/drops.md is about the order of buys, so it does not clearly cover this.
- **Cause,** by reading. `reserveBuy` compares the opening with `ReceivedAt`, which is the slow region's time. To the shard, the buy is an early one on a slow path.
- **Left to try.** No fix has been attempted. Mark a command that another cell has dated, and correct its date by the measured offset between the cells.
- **Test.** `TestOpeningDoesNotDependOnClocksOfReceivingRegion`, an expected failure. It models the other region only by the date, so a fix must also mark its command as forwarded.
