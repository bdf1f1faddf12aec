# A node refused buys while its clock stepped back, and forward in small steps

- **Found by** a model testing the fix for [an alternating clock](buys-refused-while-clock-alternates.md) on real processes. That fix was incomplete. The second release does not have the bug.
- **Symptom.** A node started with outbound delays of 250 ms, which ended after 3 s. Its clock cycled through 0, +30 and +60 ms, changing every 200 ms. 17 s later it still answered `unavailable` to `buy_drop`.
- **Cause.** Only a step forward of over 50 ms was subtracted from the recorded steps back, so their sum grew with each cycle.
- **Fix.** Smaller changes are summed with their signs. The sum is subtracted once it exceeds 50 ms or, if it is positive, before the next step back is added.
- **Failed attempt.** Subtracting every increase lets jitter cancel a real step back, because small decreases are not added. With 20 ms of jitter after a step of 450 ms during a delay, the time became over 100 ms early.
- **Cost.** None known. No format changes.
- **Tests.** `TestSmallStepsForwardDoNotPreventMeasurement`. `TestJitterAfterStepBackDuringDelayDoesNotMoveTime` fails with the failed attempt.
