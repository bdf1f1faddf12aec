# outage-end-after-timeout: an outage whose end arrived after the timeout added the whole downtime

**Found by** a model reading its fix of [handover-1](handover-1-outages-of-other-regions.md). Promise DR-4.

**How it showed.** After downtime, a shard hears of "off", and every region that knows of "on" is unreachable for 10 s. On real processes an auction gained 43 s instead of 16 s.

**Cause.** The timeout added all the downtime since "off", so that no auction with time left would close. An extension is final.

**Fix**, from version 3. The timeout adds only ended outages. The shard has trading off anyway, so it keeps open each auction and draw that the current outage would leave time, and adds the outage when it
learns its end or has every response. The first analysis had overlooked that "on" can end this wait, and took it to last until a region answers.
Missed time is now added to every open auction, because a waiting one seems to have been due before a missed pause.

**Cost.** While trading stays off and a region does not answer, `closes_at` lacks the missed time.

**Limit.** [outage-ended-twice](outage-ended-twice.md).

**Tests.** `TestOutageWhoseEndArrivesAfterTimeoutAddsOnlyBlockedTime` fails without the fix, and `TestOutageThatOutlastsTimeoutLeavesRemainingTime` covers the wait. The real-process case passes.
