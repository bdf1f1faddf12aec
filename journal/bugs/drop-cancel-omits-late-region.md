# `drop cancel` did not name a region that had announced the drop

**Found by** a model testing the visibility of drops, on real processes.

**Symptom.** A cancellation 1 s before `announces_at`, during a cut, printed no `unconfirmed_regions`. A player behind the cut read the auction.

**Cause.** The command repeats a close or a cancellation in each unconfirmed region, and counted the repetition as a confirmation even after `announces_at`.

**Fix.** If a repetition confirmed a region, the command reads the drop afterwards. If the action preceded the announcement, a region that confirmed after `announces_at` stays in the list.

**Cost.** One more read during a cut, of at most 10 s. If it fails, every region that the first write named stays in the list.

**Test.** `TestRepetitionAfterAnnouncementStaysUnconfirmed`.
