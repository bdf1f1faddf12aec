# A cancellation made a postponed drop public in a region that had confirmed both

**Found by** a model testing the visibility of drops, on real processes.

**Symptom.** A region missed a postponement, and cancelled the drop after the old `announces_at`. Players of a third region could then read its auction.

**Cause.** Every shard accepted `wasAnnounced`, although it was set under an outdated schedule. Only the creator overrode it, and the cancellation had not reached the creator.

**Fix.** Unless the creator has decided it, `wasAnnounced` takes effect at the latest known `announces_at`. A creator that still lacks the cancellation announces the drop then too. Only version 3 sets the field.

**Cost.** A shard with a slow clock announces such a drop by its own clock, as it does any other.

**Test.** `TestCloseAfterMissedPostponementIsHiddenUntilNewAnnouncement`.
