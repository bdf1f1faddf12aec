# fixes7e-6: two earlier openings lengthen an auction beyond the limit (open)

- **Found by** a tester, a model, on real processes.
- **Symptom.** An auction was open for 90 h, with a `max_listing_duration` of 48 h. The same change in one step is refused.
- **Cause.** Since the fix for market4-6 an earlier opening keeps the shown close. Its check measures from the current opening.
- **Fix.** None yet. The drop's definition needs the latest opening that it has had.
- **Test.** `TestEarlierOpeningsTogetherStayWithinTheLongestDuration`, an expected failure.
