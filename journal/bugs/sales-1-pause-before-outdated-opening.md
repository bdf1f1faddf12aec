# sales-1: a pause by a region that had missed an earlier opening added no time elsewhere

**Found by** a model testing drops, on real processes. 7db0073 has it too.

**Symptom.** A drop's opening was moved forward during a cut, and the region behind the cut paused it for 12 s after the new opening. The other regions' auctions of 20 s closed after 20 s, sold at 10 and rejected 900.

**Cause.** `buildControlled` clipped the ended pause to its own, outdated `OpensAt`, and so recorded nothing.

**Fix**, from version 3. `endedPauses` has the whole pause, and each receiver clips it to the opening that it knows.

**Failed attempt.** That alone left a draw closed if its creator received the resumption before the pause, because only `pausedDuration`, which is still clipped, started another round.
A new ended pause of an active drop now starts one too.

**Cost.** Pauses before the opening are stored, within the same limit of 64 periods.

**Tests.** `TestPauseByRegionThatMissedEarlierOpeningExtendsAuction`, `TestPauseByRegionThatMissedEarlierOpeningReopensDraw`.
