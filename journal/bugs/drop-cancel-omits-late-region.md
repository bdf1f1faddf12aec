# `drop cancel` did not name a region that had announced the drop

**Found by** a model testing the visibility of drops, on real processes.

**Symptom.** A cancellation 1 s before `announces_at`, during a cut, printed no `unconfirmed_regions`. A player behind the cut read the auction.

**Cause.** The command repeats a close or a cancellation in each unconfirmed region, and counted the repetition as a confirmation even after `announces_at`.

**Fix.** If the action preceded the announcement, a region that confirmed after `announces_at` stays in the list.

**Failed attempt.** The command first read the drop afterwards to learn that, which [named regions wrongly](drop-cancel-names-confirmed-region.md). That page has the replacement and its cost.

**Test.** `TestRepetitionAfterAnnouncementStaysUnconfirmed`.
