# resume-before-pause: a resumption by a region that has not heard of the pause loses the pause (open)

**Found by** a model fixing [switches-2](switches-2-superseded-action.md), of which it is the remainder. Promise DR-4. It was not run on real processes.

**How it showed.** The south is down, and the east pauses a drop with 10 s left. An operator resumes it through the south after its restart, before it reconnects. The auction is sold.

**Cause.** The resumption prevails, and its shard records no ended pause.

**Left to try.** No fix was built. The fix of switches-2 ignores a pause that precedes the latest resumption, because it cannot tell it from an outdated copy of a pause that ended without a record:
one before the opening, of version 2, or evicted. A resumption could name the last action that its shard knew of.

**Test.** `TestResumptionBeforePauseArrivesLeavesAuctionOpen`, an expected failure.
