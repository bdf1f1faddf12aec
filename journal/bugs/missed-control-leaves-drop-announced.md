# A region that missed a postponement or a cancellation kept an unannounced drop public

**Found by** a model checking recorded requests, on real processes. 7db0073 has it too.

**Symptom.** A drop was postponed or cancelled 0.5 s before `announces_at`, and one link stalled for 1 s. The result named no unconfirmed region, and `get_drop` said `unannounced`.
Yet players could read that region's auction 15 s later, and a purchase there returned the new opening time.

**Cause.** Each shard's announcement was final, and only the old opening limited the time for a confirmation ([drops-7](drops-7-late-postponement.md)).

**Fix**, from version 3.

- The broadcast of a postponement, close or cancellation of an unannounced drop ends at the old `announces_at`, so a slower region is named as unconfirmed.
- A shard that learns of a later announcement, which is still to come, hides the drop again and removes its auctions from the search indexes.
- The creator tells every shard when a drop has ended unannounced there, also at the upgrade, and they hide it likewise. A draw that gets winners is still announced, so that it can be verified.

**Failed attempt.** At first a shard hid the drop on any close that was decided as unannounced. But the command line repeats a cancellation in each unconfirmed region, and that region's
cancellation said that the drop was announced, which made it public everywhere (`TestRepeatedCancellationDoesNotAnnounceDrop`). The creator's decision now overrides it.
Announcing the drop everywhere once one region has was rejected on paper: a stall of a second would publish it a week early.

**Cost.** An optional field in the definition, and one more message to each shard for a drop that ends unannounced. An action within a round trip of `announces_at` names healthy regions as unconfirmed.
A player who bid or entered in such a region cannot read the drop while it is hidden ([an auction with a bid stays readable](sold-auction-is-not-found.md)), and the funds stay held. What players saw during the cut cannot be undone.

**Tests.** `TestLatePostponementHidesDropUntilItsAnnouncement`, `TestLateCloseOrCancellationHidesDrop`, `TestControlThatArrivesAfterAnnouncementIsUnconfirmed`
and the others in `internal/economy/drop/late_announcement_version3_test.go`.
