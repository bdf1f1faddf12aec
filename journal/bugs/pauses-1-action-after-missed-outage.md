# pauses-1, pauses-2: an action on a drop overtook a trading outage that its shard had missed

**Found by** a model testing pauses, with `pauses-1.py` and `pauses-2.py`.

**Symptom.** A region was down while trading was off, and the drop was cancelled, paused or closed after the old `closes_at`. At its restart the region sold the auction, which had 17 s left.
With a pause and a resumption after the outage, it gave `drop_closed` for a draw that had 19 s left.

**Cause.** The action arrives before the responses that have the outage. The shard took every auction as due whose deadline preceded the action, and ignored a pause that began after a deadline.

**Fix**, from version 3. An action carries the time for which the drop had been blocked on the deciding shard. An auction is due before it only if it is so with the part of that time that its shard lacks.
A missed period is added to a draw and to a deferred auction whenever it began. A deadline that had passed stays in the past, because the periods do not overlap.

**Cost.** An optional field in a drop's definition. An auction that was due before a missed period can show a later `closes_at`, which is still before its sale.

**Tests.** `TestActionAfterMissedOutageAffectsAuctionThatHadTimeLeft`, `TestMissedPauseAfterMissedOutageIsAdded`. Both scripts pass.
