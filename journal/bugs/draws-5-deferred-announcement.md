# draws-5, record-2: faults of the wait for a drop's state after downtime

**Found by** models testing draws and recorded histories (`draws-5.py`, `record-2.py`), for the first row. The others come from a model reviewing the fix of [drops-13](drops-13-missed-pause.md), which caused
them all, and from reading the code; only the test world showed those.

| Symptom | Cause | Fix, from version 3 |
| --- | --- | --- |
| A player who had bought a copy got `drop_not_found` and `listing_not_found` for up to 10 s | Reads took a deferred announcement for one that is not due | They are refused as `unavailable`, and so is a request whose shard asks that creator |
| A reschedule hid a drop that other regions had announced | The same | It leaves a due announcement |
| A hidden draw of 10 s took no entry in a region | Its window ran during the wait | The window starts when the wait ends |
| A second outage of under 10 s sold a cancelled auction | It used up the timeout, and responses from before it counted | Downtime extends the timeout, and another request follows for that time |

A new request after each downtime would discard the responses, so a shard whose entries are always a second apart would never close an auction. The pending one therefore stays valid.

**Cost.** No token can read such a drop during the wait. A second outage can add a second wait.

**Tests.** `TestDeferredAnnouncementIsNotReportedAsAbsent`, `TestRescheduleDuringDeferralDoesNotHideAnnouncedDrop`, `TestDeferredAnnouncementLeavesDrawItsWholeWindow`, `TestSecondDowntimeKeepsAuctionDeferred`,
`TestResponseFromBeforeSecondDowntimeDoesNotCloseAuction` and `TestAuctionClosesOnShardWhoseEntriesAreAlwaysLate`. Both scripts pass.
