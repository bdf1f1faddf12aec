# sales-3: `drop cancel` did not name a region that had missed a postponement and announced the drop

**Found by** a model testing drops, on real processes.

**Symptom.** The result had a `confirmation_deadline` an hour ahead and no `unconfirmed_regions`, although a player behind the cut had bought a copy.

**Cause.** The command and the console compared the repetition in that region only with the first region's deadline.

**Fix.** If the first result has a deadline, a successful repetition without one confirms no region: the announcement was no longer pending there.

**Cost.** The response does not say why. A cancellation therefore also names a region that had closed the drop unannounced, if the first region had missed that close.

**Limit**, by reading. A region that acknowledges the first write gets no repetition, so only the postponement's result names it.

**Tests.** The case "announced in the other region" of `TestRepetitionAfterAnnouncementStaysUnconfirmed`, and the console's test of `confirmation_deadline`.
Both had expected such a response to confirm its region. Their timely repetitions now have a deadline, as real ones do.
