# K70: the model had not checked the removal of a demoted learner

**Found by.** A model reading the journal.

**How it showed.** Two successive changes did not finish in 14 GB.

**Cause.** The search included every schedule of the first change, which other checks cover.

**Fix.** The search starts when the first change is settled on a bare quorum, with the learner and one voter yet to apply it. At two terms and three entries it finds no violation with the old disk on the leader (51.5M states),
the current voter (75.6M), the learner (63.0M) or the lagging voter (49.2M). Each takes 12 to 22 minutes on one core, so they need `-slow`, like the other large bounds; that stays out of CI.

**Cost.** None.

**Tests.** `learner-removal-*` of `TestProductRuleIsSafeDuringMembershipChanges`. Two small bounds run in CI: one term with an old disk, and two terms without.
