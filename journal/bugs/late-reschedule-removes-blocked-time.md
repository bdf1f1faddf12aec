# A reschedule that arrived late removed an auction's blocked time

**Found by** a model checking recorded requests, on real processes. 7db0073 has it too.

**Symptom.** A region missed a reschedule, opened its auction of 12 s, and had trading off for 13 s. At the heal, `closes_at` moved from 25 s after the opening to 12 s, and the auction expired after 1 s of bidding.
A pause did the same. The test showed two more cases: a postponed draw lost up to the postponement, and the second of two late reschedules to earlier times shortened an auction.

**Cause.** A reschedule set the deadline to the local opening plus the duration. The blocked periods stayed marked as counted, so nothing added them again.

**Fix**, from version 3. `computeDeadline` adds the counted time since the local opening, for auctions and draws. For an auction it omits the current pause, which the listing adds at its end.

Keeping the later of the two deadlines, as draws did, was rejected: that rule is what lost the draw's time.

**Cost.** None in formats. A shard keeps 64 periods of each kind, so a reschedule that arrives after more of them omits the oldest. One that arrives after the upgrade to version 3
treats the time from the opening to the upgrade as blocked, which lengthens the auction.

**Test.** `TestLateRescheduleKeepsBlockedTime`.
