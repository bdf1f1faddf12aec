# drop-not-open-outlasts-delay: the same with a slightly slow clock, also after the delay

**Closed** by [the interval](../clocks.md#time-as-an-interval); see `TestNodeWithSlowClockKnowsItsDoubtAfterDelayedPeerStops`. The rest describes cluster version 3.

**Found by** a model testing the [limit on increases of the time](auctions-close-early-with-fast-clock-and-dead-node.md) on real processes. The second release has it.
The [bounds of a node's time](time-stays-early-after-start-during-delay.md) had fixed it, and that limit's tolerance of 600 ms reintroduced it. Promises TM-2, DR-10.

**Steps.** In a cell of three, kill C and delay only the link from B to C by 450 ms. Start C with a clock that is 900 ms slow. After 20 s, kill B and end the delay.
25 s later, send buys of 24 players through A, 200 ms after an opening. All get `drop_not_open`: C is 450 ms early and leads three shards. It refuses the buys that it receives, and `status` does not report its clock.
If B lives and the delay continues, 5 are rejected. With a clock that is 5 s slow, none is.
The slow clock can be a peer's: one that is 450 ms slow and a delay of 200 ms leave a node with a right clock 200 ms early.

**Cause.** `narrowBounds` counts the slow clock as agreeing with B's earliest time, because they are within `maxSteppedOffset`. The only majority within 100 ms is A and B, at the true time,
so the two bounds come from different majorities. Once B is dead it votes for that whole interval, which preserves it.

**Failed attempt.** A tolerance of 100 ms for both bounds gives the right time here. But a delayed peer then confirms a clock that is 2 s fast after the third has stepped back by 300 ms:
`TestDelayedPeerDoesNotConfirmFastClockAfterSmallStep`. That is worse, because it closes auctions early. The node cannot tell this bug's clocks from a step back of C's by 450 ms while A's is 450 ms fast.

**Fix for the rejections.** [drop-not-open-after-opening](drop-not-open-after-opening.md) has it, for buys, bids and draw entries, with its tests. The time has no fix, because the two executions above look the same.

**Test.** `TestNodeWithSlowClockHasTrueTimeAfterDelayedPeerStops`, an expected failure. It checks the time, not a buy.
