# switches-3: a cancellation refunds a won auction if "on" arrives after the timeout

**Found by** a model testing 347fdc6 on real processes. Promises G5-1 and DR-4. It is the remainder of [action-decided-without-outage](../open-time.md#bugs-of-this-cause). 7db0073 passes, because it sells at the restart whatever it has missed.

**How it showed.** The south is down. The east switches trading off, and the west on 1 s later behind a cut. The east cancels the drop after the auction's deadline.
The south restarts and hears from the west only after 13 s. It cancels the auction instead of selling it. The bid is refunded, so no value is lost.

**Cause.** At the timeout, the outage without an end counts as time left.

**Why a fix breaks another promise.** While the cut lasts, the south has the same messages as in a run without the west's "on". In that run the auction has time left (DR-4), so the cancellation
must refund the bidder (DR-17), and it is in force in the south once the east reaches it (EC-21). The south must act alike in both runs:

| At the timeout | With the west's "on" | Without it |
| --- | --- | --- |
| Cancel, as now | Refunds a winner | Right |
| Sell | Right | Sells a copy of a cancelled drop, against DR-4 and DR-17 |
| Wait for "on" or the west | Right, late | Holds the bid without a time limit after a confirmed cancellation, against DR-17 and EC-21 |

The run without "on" needs fewer faults, and `TestCancellationDuringSyncCountsUnendedOutage` requires its refund. No fix was built.
The history of actions of [resume-before-pause](resume-before-pause.md) does not change this: no region that the south reaches has the "on".

**Test.** `TestCancellationRefundsNoWonAuctionIfOutageEndArrivesAfterTimeout`, an expected failure.

**Fixed** from cluster version 4, which [dates no control](../drop-controls.md). `TestDropScripts` has the schedule, and replaces the expected failure.
