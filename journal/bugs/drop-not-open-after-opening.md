# drop-not-open-after-opening: a node that starts with a very slow clock and a delayed link rejects buys after an opening (open)

**Found by** a model testing the [limit on increases of the time](auctions-close-early-with-fast-clock-and-dead-node.md) on real processes. The second release has it.
The [bounds of a node's time](time-stays-early-after-start-during-delay.md) had fixed it, and that limit reintroduced it. Promises TM-2, DR-10.

**Steps.** In a cell of three, kill C and delay only the link from B to C by 450 ms. Start C with a clock that is 1 h slow. 45 s later, send buys of 24 players through A, 200 ms after an opening.
5 get `drop_not_open`, a final rejection: C's time is 450 ms early, and it leads a shard. C also refuses the buys that it receives. With a clock that is 5 s slow, all succeed.

**Cause.** A clock that is over 4 minutes off adopts the median, here B's delayed estimate, and sets `followsMedian`. `limitIncrease` then stops at the second latest live estimate, which is B's or C's copy of it.
Only a measurement clears the flag, and the node gives up leadership only if it may be over 500 ms early.

**Failed attempt.** Lifting the limit once no peer is silent and all bounds are within 10 s, so that no report predates the adoption, gives the right time here.
But a node that restarts while all hold a step of 1 h then follows a single clock that is 450 ms fast, if its link to the other peer is delayed: `TestRestartDuringHeldStepDoesNotFollowFastClock`.
Its measurements are the same in both cases. The limit stays, because a time that is too late closes auctions early.

**Attempt, not adopted.** Giving up leadership whenever `maxLag` exceeds 100 ms made all 24 buys succeed, but failed `TestShardsCheckpointInTurn`. That failure was not analyzed.

**Failed attempt at the bucket.** A bucket that answered `unavailable` made the buyer's shard record that as the key's final result, so every retry got it.

**Fix for `buy_drop`.** From cluster version 3, a buyer's shard that has not reached the opening refuses a buy that is dated after it as `unavailable`, which leaves the key unused.
A bucket admits such a buy, because the buyer's shard has reached the opening too. Only a node with a measured time dates a buy.
The cost is that the retry of a refused buy arrives anew. See `TestBuyFromAfterTheOpeningIsNotRejectedByLaggingShard` and `TestBuyFromAfterTheOpeningIsNotRejectedByLaggingBucket`.

**Still open.** The time is still early. By reading, bids and draw entries, which have no date, still get `drop_not_open`, and a drop whose announcement the shard has not reached is `drop_not_found`.
A leader could log its `GetMaxCellTimeLag` with each entry, so that apply refuses these too. That has not been tried.

**Test.** `TestNodeThatStartsWithSlowClockAndDelayedLinkHasTrueTime`, an expected failure. It checks the time, not a buy.
