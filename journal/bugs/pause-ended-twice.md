# pause-ended-twice: of two concurrent resumptions, the later one can end a pause

**Found by** a model fixing the history of actions, in a test of the state machine. Promise DR-4. It is the counterpart of [outage-ended-twice](../open-time.md#bugs-of-this-cause).

**How it showed.** A restarted region heard of a pause but not of its resumption, and resumed the drop itself. An auction that was due stayed open. No auction loses time.

**Cause.** The action that ends the current pause makes it final at once, and an extension cannot be undone.

**Failed attempt.** A resumption made no pause final while its shard's request was pending, and neither did a response. That passes the test, whose cut ends before the timeout.
But an auction with time left then refuses bids until the timeout; [pause-final-at-first-response](pause-final-at-first-response.md) has the failing tests, and the attempt that returned that time.

**Why no fix is possible.** While the cut lasts, the restarted region has the same messages as in a run without the first resumption. In that run DR-4 requires the whole extension, and EC-21 requires
the second resumption to be in force within 5 s. So the region must accept the same bids in both runs, and a cut can outlast the auction.

**Rejected on paper.** Waiting only while no deadline is near, as a response now does. That helps only if the cut ends within 10 s of the restart,
and every ordinary resumption in that time would show a `closes_at` without the pause while a region is down.

**Test.** `TestPauseEndsAtResumptionInLastResponse`, an expected failure.

**Fixed** from cluster version 4, which [dates no control](../drop-controls.md). `TestDropScripts` has the schedule, and replaces the expected failure.
