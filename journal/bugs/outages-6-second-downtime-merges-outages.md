# outages-6: a second downtime during a sync can merge two outages

**Found by** the property test of [outages-1](outages-1-outage-without-end.md), in 1 of 3,000 seeds. It was not run on real processes. It was a regression of that fix.

**Symptom.** Auctions are extended by the time between two outages too. It takes a region that goes down again within 10 s of its restart, with only some responses,
and meanwhile "off" from one region, "on" from another, and a later "on" from the first.

**Cause.** The pending request counts as answered for the second downtime too. One region's queued changes arrive first, and the shard adds the outage that they describe. An extension cannot be taken back.

**Rejected on paper.** Ignoring the earlier responses after a second downtime brings outages-1 back for it, which sells at the old bid and needs switches from only one region.

**Fix**, from version 3. Every message with the trading switch has its sender's history, so no change arrives before one that its sender knew of.
A sync's messages have the same encoding, and the receiver applies them as it does a switch.

**Cost.** Up to 128 changes, about 2 kB, in each message of a trading switch.

**Tests.** `TestSecondDowntimeDuringSyncMergesNoOutages`. The property test failed in 1 of 3,000 seeds before. It passes 6,000 now, without its allowance for an "on" that a cut or a downtime delays.
