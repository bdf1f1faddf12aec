# resume-before-pause: a resumption by a region that has not heard of the pause loses the pause

**Found by** a model fixing [switches-2](switches-2-superseded-action.md), of which it is the remainder. Promise DR-4. It was not run on real processes.

**How it showed.** The south is down, and the east pauses a drop with 10 s left. An operator resumes it through the south after its restart, before it reconnects. The auction is sold.

**Cause.** The resumption prevails, and its shard records no ended pause.

The root is shared with actions-1 to actions-5: six fields each kept a fragment of a drop's actions, so the paused time depended on their order of arrival.

**Fix**, from version 3. A definition has one history of its latest 128 actions, merged as a set, and a pause lasts until the next action in it. The six fields are gone.
An extension cannot be undone, so a pause is added only once it is marked final, and keeps auctions and draws open until then. It becomes final:

- by the action that ends it, or by any resumption whose shard knows of it;
- otherwise when the shard's request to every region ends, unless the drop is paused. The shard starts a request if none is pending;
- in an active drop [whose deadline is near](pause-final-at-first-response.md), once a response of another region has had it, because late bids are refused meanwhile.

**Rejected on paper.** Adding a pause at its arrival: a queued pause arrives just before its own resumption, and would count until a later local action.
Dating actions by their age, as for the trading switch: that would extend [outage-misdated-by-clock-step](../open-time.md#bugs-of-this-cause) to pauses.

**Discarded attempt.** An active drop waited for the response of the pause's own region. It passed the tests of that time, but by reading refused bids for 10 s if that region was down.

**Cost.** About 12 bytes per action in the definition of a drop with auctions or a draw, and 67 more lines. After concurrent actions a shard may send a request without any downtime,
which defers its closes by a round trip, or by up to 10 s if a region does not answer.

**Limits**, by reading. A resumption that arrives after its pause became final does not shorten a deadline, as in [outage-ended-twice](../open-time.md#bugs-of-this-cause).
Actions are still dated by their timestamps, which follow the fastest region's clocks, and a shard adds no part of a missed pause that is in its future.

**Tests.** `TestRandomActionsAndFaultsExtendDeadlinesByThePauses` checks deadlines and closes against a model, under cuts, downtime, delays, reschedules and reloads. Without the fix 13 of its 120 seeds fail; with it 10,000 pass.
`TestResumptionBeforePauseArrivesLeavesAuctionOpen`, `TestResumptionBeforePauseArrivesAcceptsRequestsWithoutOneRegion` and `TestPauseOfVersion2CountsUntilConcurrentResumption` fail without it too.
