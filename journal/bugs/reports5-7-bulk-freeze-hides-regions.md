# reports5-7: a bulk freeze hid unconfirmed regions

- **Found by** a tester, a model, on real processes.
- **Symptom.** `done` without a warning, and the frozen player then won an auction behind the cut.
- **Cause.** The job read only the response's shortfall.
- **Fix.** The report has `unconfirmed_regions`, and the command warns as `player freeze` does. The exit status stays 0, because a repetition returns the same recorded answer.
- **Test.** `TestJobFollowsMovesAndReportsUnconfirmedRegions`.
