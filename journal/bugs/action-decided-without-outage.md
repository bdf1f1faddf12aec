# An action on a drop decided auctions by an incomplete history of the trading switch

**Found by** models reading the fix of [outages-1](outages-1-outage-without-end.md). Another reproduced both cases on real processes. Promises DR-4 and DR-17.

**How it showed.** A restarted region decided a cancellation before it had heard of "off", and sold an auction that had time left. In the test world a pause and a close did so too.
One that had heard of "off" but not of "on" refunded an auction that had been won.

**Cause.** An action ended the wait for the responses, for each auction that seemed due before it by the blocked time that the deciding or the receiving shard knew of.

**Fix**, from version 3. An action no longer ends that wait. An auction that seems to have been due is decided when an added outage gives it time, or when the request ends.
That replaces the blocked time in the definition, from [pauses-1](pauses-1-action-after-missed-outage.md).

**Failed attempt.** With only that, a shard that heard from the deciding shard but got no response sold an auction that had time left. The deciding shard now sends the trading switch ahead of the action.

**Cost.** Such an auction's sale or refund comes a round trip later, or at the timeout if a region does not answer. A pause no longer ends the wait of an announcement either.
An action on a drop with auctions sends one more message to each shard, once the trading switch has been set.

**Limit.** A region that hears from nobody for 10 s decides by what it knows. So does one that lacks only the end of an outage: [switches-3](switches-3-cancellation-before-outage-end.md).

**Tests.** `TestActionBeforeOutageArrivesAffectsAuctionThatHadTimeLeft` and `TestCancellationBeforeEndOfOutageArrivesRefundsNoWonAuction` fail without the fix, and `TestCancellationCarriesTheMissedOutage` with the failed attempt.
Both real-process cases pass. `TestCancellationDuringSyncCountsUnendedOutage` required its results before the last response, which is the bug. It now requires a held bid then, and the same results at the timeout.
