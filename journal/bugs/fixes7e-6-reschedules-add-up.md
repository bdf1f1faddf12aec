# fixes7e-6: two earlier openings lengthened an auction beyond the limit

- **Found by** a tester, a model, on real processes.
- **Symptom.** An auction was open for 90 h, with a `max_listing_duration` of 48 h. The same change in one step was refused.
- **Cause.** Since the fix for market4-6 a reschedule keeps the shown close, so that follows from the latest opening. The check measured from the current one.
- **Fix.** From version 5 a drop with auctions stores the latest opening that an earlier one has replaced, and the creator measures from there.
- **Test.** `TestEarlierOpeningsTogetherStayWithinTheLongestDuration`.
- **Cost.** 9 bytes in the record of such a drop.
