# drop-not-open-after-opening: a node that starts with a very slow clock and a delayed link rejected buys after an opening

**Closed** by [the interval](../clocks.md#time-as-an-interval); see `TestNodeThatStartsWithSlowClockAndDelayedLinkKnowsItsDoubt` and `TestLaggingLeaderRejectsNothingAfterOpening`. The rest describes cluster version 3.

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

**Fix for bids, draw entries and reads.** From cluster version 3, a leader that has not measured its time logs `GetMaxCellTimeLag` with each entry. `drop_not_open`, and `drop_not_found` for a hidden drop, are final only if the latest possible time precedes the opening or the announcement.
Otherwise the player's shard refuses the write, and a read is `unavailable` too. An auction's shard cannot refuse, so its leader [delays the bid](auctions-sold-before-opening-after-clock-step.md). A bucket holds such a buy until its own opening.
On real processes, 2 of 48 bids and entries were rejected before, and 37 with the fault of [drop-not-open-outlasts-delay](drop-not-open-outlasts-delay.md). Now all succeed, at once or on a retry.

**Cost.** A new part in such a leader's entries. Such a leader refuses for up to 10 s before an opening or an announcement, [also for unused IDs](hidden-drop-revealed-by-uncertain-time.md).

**No fix for the time.** It is still early, so this node's shards open and close late. The first failed attempt has two executions with the same measurements and true times 450 ms apart, so no rule is within 100 ms in both.

**Tests.** `TestLaggingLeaderRejectsNothingAfterOpening`, `TestRequestIsRejectedOnlyIfOpeningIsAfterLatestTime`, `TestAuctionAdmitsNoBidBeforeItsOwnOpening`.
`TestMaxLagIncludesTrueTimeAfterStartWithSlowClock` and `TestMaxLagIncludesTrueTimeUnderRandomFaults` check the bound. `TestNodeThatStartsWithSlowClockAndDelayedLinkHasTrueTime` checks the time, and is an expected failure.
