# buys-refused-after-small-clock-steps: a node refuses buys while its clock steps back, and forward in small steps

- **Found by** a model testing the fix for [an alternating clock](buys-refused-while-clock-alternates.md) on real processes. That fix was incomplete. The second release does not have the bug.
- **Symptom.** A node started with outbound delays of 250 ms, which ended after 3 s. Its clock cycled through 0, +30 and +60 ms, changing every 200 ms. 17 s later it still answered `unavailable` to `buy_drop`.
- **Cause.** Only a step forward of over 50 ms was subtracted from the recorded steps back, so their sum grew with each cycle.
- **Failed attempt.** Subtracting every increase lets jitter cancel a real step back, because small decreases are not added. With 20 ms of jitter after a step of 450 ms during a delay, the time became over 100 ms early.
- **Failed attempt, reverted.** 88b2d26 summed the smaller changes with their signs, and subtracted the sum once it exceeded 50 ms or, if it was positive, before the next step back was added. That ended the refusals, but caused [wrong answers](small-clock-steps-cancel-step-back.md), which are worse.
- **Fix.** That of [time-early-after-small-steps-back](time-early-after-small-steps-back.md): the clock's highest recent offset replaces the sum of steps. The case on real processes now gets `ok`.
- **Tests.** `TestSmallStepsForwardDoNotPreventMeasurement`. `TestJitterAfterStepBackDuringDelayDoesNotMoveTime` fails with the first attempt, and `TestSmallStepsWithZeroSumDoNotCancelStepBack` with the second.
