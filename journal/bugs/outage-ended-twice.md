# outage-ended-twice: a missed outage counts until the second of two concurrent "on" (open, no fix is possible)

**Found by** a model fixing [outage-end-after-timeout](outage-end-after-timeout.md), of which it is the remainder. Promise DR-4. It was not run on real processes.

**How it showed.** The south is down for 30 s. The east switches trading off, and 2 s later on behind a cut. The south restarts, hears of "off" only, and an operator switches trading on through it 11 s later.
Its auction gains 41 s instead of 13 s. No auction loses time.

**Why no fix is possible.** While the cut lasts, the south has the same messages as in a run without the east's "on". In that run DR-4 requires the 41 s, and EC-21 requires the second "on" to be in force within 5 s.
So the south must accept the same bids in both runs, and a cut can outlast the auction.

**Exposure**, by reading. After a timeout without any response, a shard now adds an outage when its changes arrive, and no longer at the first response. That response sometimes had the first "on".

**Test.** `TestOutageThatTwoRegionsEndAddsOnlyBlockedTime`, an expected failure. The property test allows for it with `uncertainIn`.
