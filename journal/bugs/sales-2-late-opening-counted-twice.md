# sales-2: a paused auction that learned of an earlier opening late got that delay twice

**Found by** a model testing drops, on real processes. 7db0073 has it too.

**Symptom.** A paused drop was rescheduled to now during a cut of 12 s. After the resumption, the auction behind the cut had 32.5 s left, and the others 20 s.

**Cause.** The new deadline counted from the reschedule's arrival, but the resumption added the pause from the global opening.

**Fix**, from version 3. A reschedule that sets a paused auction's deadline also sets the time from which the resumption counts.
Only ever advancing that time was rejected on paper: a second late reschedule computes its deadline from an earlier local opening, and the auction would close early.

**Cost.** No format changes.

**Test.** `TestPausedAuctionCountsDelayOfEarlierOpeningOnce`.
