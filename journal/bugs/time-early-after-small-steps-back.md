# time-early-after-small-steps-back: small steps back of a node's clock during a delay make its time early (open)

- **Found by** a model testing the dating of buys and the expiry of tokens on real processes.
- **Symptom.** A node's inbound links were delayed by 900 ms, and its clock stepped ten times by -45 ms, 200 ms apart. Its time became 302 ms early, and stayed so after the delay while a peer was dead. It accepted an expired token, and a buy after an opening got `drop_not_open`. The second release has the bug too.
- **Cause,** by reading. `updateClock` records only steps of over 50 ms, so the peers' upper bounds decrease with the local clock until their reports arrive. The time still counts as measured.
- **Left to try.** No fix has been attempted. Correct the bounds by the clock's highest offset during the time that a report may describe, instead of a sum of steps. Summing small steps in one direction only [caused wrong answers](small-clock-steps-cancel-step-back.md).
- **Test.** `TestSmallStepsBackDuringDelayDoNotMoveTime`, an expected failure. It checks the time, not a buy.
