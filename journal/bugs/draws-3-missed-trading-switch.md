# draws-3: "trading off" during a region's outage did not stop its time (open for players' auctions)

**Found by** a model testing draws, with `draws-3.py`.

**Symptom.** A region was down while trading was switched off. At its restart it sold a drop's auction at 10 and closed a draw's entries, while the others had 21 s left.

**Cause.** A switch counts from its arrival.

**Fix**, from version 3, for drops. After downtime a shard asks the regions about every running auction and draw. The responses have the periods of that downtime for which trading was off, and the
shard adds them to the deadlines. If it has closed a draw's entries with time left, it asks the creator for another round.

**Still open.** A player's auction on that shard keeps its old deadline. No change was built for it. The same fix would defer every auction's close after every failover, by 10 s while any region is
unreachable, and needs a new final answer for the bids that arrive meanwhile.

**Cost.** After a second without entries, a shard exchanges two messages with each region for each running drop. It stores its last 64 trading outages.

**Tests.** `TestTradingOutageDuringDowntimeStopsDrops`; the script passes. `TestTradingOutageDuringDowntimeStopsAuctionOfPlayer` is an expected failure.
