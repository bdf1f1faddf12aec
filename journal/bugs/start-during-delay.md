# start-during-delay: a node that starts behind delayed links had an early time

**Closed** by [the interval](../clocks.md#time-as-an-interval); see `TestNodeThatStartsDuringDelayKnowsItsDoubt`. The rest describes cluster version 3.

**Found by** the model that fixed [delay-sets-cell-time-back](delay-sets-cell-time-back.md). Promise SE-8: the node compares a token's expiry with that time, so a token lasts longer by the delay.

**Cause.** The node has no earlier time to keep. Its peers' frames make their clocks seem slow, and they outvote its own.

**Fix for tokens.** A node refuses a token as `unavailable` if it has expired by the latest possible time. On real processes with inbound delays of 600 ms, a read 250 ms after the expiry got 200 before, and 503 now.
The cost is that a node with an unmeasured time refuses a token for up to its last 10 s. See `TestTokenThatMayHaveExpiredIsRefused` and `TestMaxLagIncludesTrueTimeAfterStartDuringDelay`.

**Fix for drops.** Openings and announcements [use the same bound](drop-not-open-after-opening.md).

**No fix for the time.** Two executions give every node the same readings. In one, all clocks are right and the node's frames take 600 ms each way. In the other, its clock is 600 ms fast, and they take no time inbound and 1.2 s outbound.
The true time is its own clock's in the first and its peers' in the second, and both are within the fault model. The node takes the earlier, because a late time closes auctions early. The failed attempt of that fix trusted a started node's own clock.

**Test.** `TestNodeThatStartsDuringDelayHasTrueTime`, an expected failure: with right clocks and a delay of 600 ms, the time is 601 ms early. It checks the time, not a token.
