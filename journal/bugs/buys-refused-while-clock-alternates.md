# A node refused buys for as long as its clock stepped back and forth

- **Found by** a model testing the [correction for steps back](time-stays-early-after-step-back-during-delay.md) on real processes. That correction introduced it.
- **Symptom.** A node started with outbound delays of 250 ms, which ended after 3 s. Its clock alternated between 0 and +60 ms every 250 ms. 17 s later it still answered `unavailable` to `buy_drop`.
- **Cause.** Each step back was added to the peers' upper bounds and postponed the expiry of the sum. Steps forward were not subtracted.
- **Fix.** A step forward of over 50 ms is subtracted, down to zero. The sum is then the distance to the clock's highest offset that a report may describe.
- **Cost.** None known. No format changes.
- **Limit.** Steps back still accumulated if no such step forward reversed them, until a [later fix](buys-refused-after-small-clock-steps.md).
- **Tests.** `TestAlternatingClockStepsDoNotPreventMeasurement`. `TestPartlyReversedStepBackDuringDelayDoesNotMoveTime` checks that the correction still applies.
