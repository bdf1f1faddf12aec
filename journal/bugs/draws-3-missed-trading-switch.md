# draws-3: "trading off" during a region's outage did not stop its time

**Found by** a model testing draws, with `draws-3.py`.

**Symptom.** A region was down while trading was switched off. At its restart it sold a drop's auction at 10 and closed a draw's entries, while the others had 21 s left. Players' auctions closed in the same way.

**Cause.** A switch counts from its arrival.

**Fix**, from version 3. After downtime a shard asks the regions about every running drop, and once for all auctions of players. The responses have [the changes of the switch](handover-1-outages-of-other-regions.md), and the
shard adds to the deadlines the time for which trading was off, from the start of the downtime to the last response. No auction closes before the responses, or before 10 s have passed.
If the shard has closed a draw's entries with time left, it asks the creator for another round.

A listing's shard cannot refuse a request retryably, and `listing_closed` would become a fact. So a request on a player's auction that is past `closes_at` meanwhile gets the new `listing_suspended`.

A threshold of downtime above a failover's was rejected on paper: it leaves the bug for shorter outages, and saves only a round trip.

**Cost.** After a second without entries, so after most failovers, a shard exchanges two messages with each region for each running drop, and two for its players' auctions. Auctions that are due close a round trip later,
or 10 s later if a region does not answer. It scans its listings twice, and updates all auctions of players in one entry if it has missed an outage. It stores its last 64 trading outages. A message kind and an error code.

**Limit.** A region that restarts behind a cut closes its auctions after the 10 s, as one that kept running does.

**Tests.** `TestTradingOutageDuringDowntimeStopsDrops`, and those of `missed_outage_test.go`; the script passes.
