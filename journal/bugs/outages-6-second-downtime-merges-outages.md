# outages-6 (open): a second downtime during a sync can merge two outages

**Found by** the property test of [outages-1](outages-1-outage-without-end.md), in 1 of 3,000 seeds. It was not run on real processes. It is a regression of that fix, which stays because the old bug was worse.

**Symptom.** Auctions are extended by the time between two outages too. It takes a region that goes down again within 10 s of its restart, with only some responses,
and meanwhile "off" from one region, "on" from another, and a later "on" from the first.

**Cause.** The pending request counts as answered for the second downtime too. One region's queued changes arrive first, and the shard adds the outage that they describe. An extension cannot be taken back.

**Rejected on paper.** Ignoring the earlier responses after a second downtime brings outages-1 back for it, which sells at the old bid and needs switches from only one region.

**Test.** `TestSecondDowntimeDuringSyncMergesNoOutages` is expected to fail.
