# start-during-delay: a node that starts behind delayed links has an early time (open)

**Found by** the model that fixed [delay-sets-cell-time-back](delay-sets-cell-time-back.md). Promise SE-8: the node compares a token's expiry with that time, so a token lasts longer by the delay.

**Cause.** The node has no earlier time to keep. Its peers' frames make their clocks seem slow, and they outvote its own.

**Fix for tokens.** A node refuses a token as `unavailable` if it has expired by the latest possible time. On real processes with inbound delays of 600 ms, a read 250 ms after the expiry got 200 before, and 503 now.
The cost is that a node with an unmeasured time refuses a token for up to its last 10 s. See `TestTokenThatMayHaveExpiredIsRefused` and `TestMaxLagIncludesTrueTimeAfterStartDuringDelay`.

**The time is not fixed.** The node cannot tell a delay from an own clock that is fast by as much. The failed attempt of that fix trusted a started node's own clock.

**Test.** `TestNodeThatStartsDuringDelayHasTrueTime`, an expected failure: with right clocks and a delay of 600 ms, the time is 601 ms early. It checks the time, not a token.
