# limits17-5: large trades that expired together stalled writes

**Found by** a tester, a model.

**How it showed.** One player's 75 trades of 256 items had one deadline. Others' slowest write took 484 to 592 ms, against 20 with spread deadlines.

**Cause.** `fireTimers` counted each trade as one timer.

**Fix.** From cluster version 5, the expiry of a trade or a mail counts as one more timer for each 4 ledger entries (the slowest write of the script took 51 ms, and 99 with 8). The count of entries is equal on all replicas, unlike the bytes that a command's cost includes.
Listings and orders have one amount. The drain of a moved or erased player is left alone, because a weight would slow every move.

**Test.** `TestLargeTradesExpireInSeparateEntries`, which also shows version 4's rule.

**Cost.** The refunds of many large trades with one deadline come later.
