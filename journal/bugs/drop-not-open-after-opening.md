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

**Not tried.** Giving up leadership at 100 ms in `isSkewed` would not correct the time, but might end the rejections. It could leave a delayed cell without a node that is fit to lead.

**Test.** `TestNodeThatStartsWithSlowClockAndDelayedLinkHasTrueTime`, an expected failure. It checks the time, not a buy.
