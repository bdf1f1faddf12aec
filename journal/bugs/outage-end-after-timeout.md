# outage-end-after-timeout, outage-misdated-by-clock-step: a missed trading outage counts wrongly (open)

**Found by** a model reading its fix of [handover-1](handover-1-outages-of-other-regions.md). Promises DR-4 and, for the second, TM-3. Both show in the test world. Neither was run on real processes, and no fix was built.

**outage-end-after-timeout.** After downtime, a shard hears of "off", and every region that knows of "on" is unreachable for 10 s. It adds all its downtime since "off": an auction gained 41 s instead of 13 s.
Adding nothing would shorten the auction if trading is still off. A fix must take back time that reads have shown, or hold the time until a region answers that may never do so.
`TestOutageWhoseEndArrivesAfterTimeoutAddsOnlyBlockedTime` is the expected failure.

**outage-misdated-by-clock-step.** A shard dates a missed change by the age of its timestamp. After another region's clocks had stepped forward by 15 s, half of a 10 s outage seemed to precede the downtime, and the auction gained 5 s.
Dating it by the deciding cell's clock is wrong whenever that clock is. `TestClockStepOfAnotherRegionShortensNoMissedOutage` is the expected failure.
