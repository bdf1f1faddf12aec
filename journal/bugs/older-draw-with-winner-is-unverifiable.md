# A draw of version 2 with a winner could not be verified after the upgrade

**Found by** a model testing the visibility of drops, on real processes.

**Symptom.** 7db0073 closed a draw unannounced, and a player in a region that was cut off won it. After the finalization `drop verify` failed with `drop_not_found`.

**Cause.** At the upgrade the creator published the draw as unannounced, regardless of its winners.

**Fix.** It announces a draw that has winners.

**Cost.** Such a draw stays unverifiable until version 3 is finalized.

**Test.** `TestWinnersAnnounceDrawInExcludedRegions/version=2`.
