# K16: a trade offer of version 1 was invisible after the upgrade

**Found by** a model reading the changelog, and reproduced in the state machine's test world.

**Symptom.** `get_player` showed 300 of a player's 1,000 gold, because 700 were in such an offer, which did not count toward a new one either.

**Cause.** Only the trade's shard knew of the offer.

**Fix.** On reaching version 3 that shard reports each open offer to its party's shard, and later each offer of version 1 that was still in flight.

**Not changed.** A receipt that version 1 rejected stays rejected. Its caller was told that the answer is final and may have granted the purchase under another key, so executing it could pay twice.

**Cost.** One message per open offer, once. **Test.** `TestOfferOfVersion1IsShownAndCounts`.
