# cancellation-dated-before-close: a cancellation after an auction's close refunded its winner

**Status.** Its cause, this fix and its tests were [reverted together](measured-offsets-reverted.md).

**Found by** a model testing the fixes of pauses, on real processes. A regression of 54c2282. Promises G5-1 and TM-3.

**How it showed.** The auction's region was down. Another stalled for 2 s, and cancelled the drop 5 s after the close. The third region's clocks then stepped forward by 20 s. The auction was cancelled.

**Cause.** After the stall the action had no lead, and the age of its timestamp included the later step.

**Fix**, in version 3. A shard whose lead has grown since its measurement takes the timestamp as the time of a drop's action, as 9712491 did.

**Cost.** If the step preceded the action, that time is late by the step. [pause-ends-dated-differently](pause-ends-dated-differently.md) has the counts.

**Test.** `TestStepAfterMissedCancellationRefundsNoEndedAuction` fails without the fix.
