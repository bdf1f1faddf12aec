# outage-added-late: an auction loses up to 10 s after two downtimes and a cut

**Found by.** A model testing 81027f4 to 27cca3e on real processes. Promise DR-4. 45a3a3e passes this case, and 7db0073 adds no missed outage at all.

**How it showed.** Europe is down. Oceania restarts, and goes down again 3 s later. Trading is switched off with 4 s left. Oceania restarts 8 s later, applies "off" and is cut off.
8 s later it switches trading on itself. Its auctions have gained 8 s instead of 18, so bids get `listing_suspended` or `drop_paused` for 8.5 s, and then `listing_closed`. Without the cut they are `ok`.

**Cause**, by reading. The second downtime needs a second request, which no other region answers. "On" adds only the outages of answered downtimes, so the rest waits for the timeout.

**Failed attempt.** Adding every ended outage of a pending request cures this case. But seeds 1254 and 2565 of the property test then extend by too much, since an incomplete history merges separate outages.

**Fix**, from version 3. An "on" of the shard's own region adds the ended outages of a pending request, and a repeated request continues the downtime of the first.
The failed attempt's merged outages had the cause of [outages-6](outages-6-second-downtime-merges-outages.md), whose fix made this one possible.

**Cost.** A timestamp in the shard's record.

**Test.** `TestSwitchOnDuringARepeatedSyncAddsTheMissedOutage`. The script passes.
