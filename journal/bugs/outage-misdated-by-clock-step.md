# outage-misdated-by-clock-step: a step of another region's clocks changes a missed outage (open, no exact fix is possible)

**Found by** a model reading its fix of [handover-1](handover-1-outages-of-other-regions.md). Promises DR-4 and TM-3. It was not run on real processes.

**Cause.** A shard dates a missed change by the age of its timestamp, which includes every later step of the fastest clocks. Dating it by the deciding cell's clock is wrong whenever that clock is.

**Failed attempt.** The shard stored its last timestamp before the downtime, dated no later change before the downtime, and kept the distance between "off" and "on".
These are the extensions in the test world, for an outage from 10 s to 20 s of the downtime and a step of 15 s:

| The clocks step | Now | With the attempt |
| --- | --- | --- |
| Before the outage | 10 s | 10 s |
| During it | 20 s | 25 s |
| After it | 5 s | 10 s |

It cures one case and worsens another. By reading, it also makes a fast clock without any step move an outage from a cut into the downtime after it. So it was not kept.

**Why no exact fix is possible.** Take two regions, of which the south is down. The east's machines reboot twice: once for 15 s, and once briefly with clocks that are then 15 s ahead.
One reboot is between "off" and "on", and the other after both. Either order gives the same clock readings, logs and messages, but the outages differ by 15 s.
A third region could tell them apart, but it may be unreachable when the auction must continue.

**Test.** `TestClockStepOfAnotherRegionShortensNoMissedOutage`, an expected failure.
