# time-early-after-small-steps-back: small steps back of a node's clock during a delay make its time early

- **Found by** a model testing the dating of buys and the expiry of tokens on real processes.
- **Symptom.** A node's inbound links were delayed by 900 ms, and its clock stepped ten times by -45 ms, 200 ms apart. Its time became 302 ms early, and stayed so after the delay while a peer was dead. It accepted an expired token, and a buy after an opening got `drop_not_open`. The second release has the bug too.
- **Cause.** `updateClock` recorded only steps of over 50 ms, so the peers' upper bounds decreased with the local clock until their reports arrived. The time still counted as measured.
- **Fix.** Every change of the clock is recorded with its sign, to 1 ms. A bound is corrected by the distance to the clock's highest offset that the report may describe, and each offset expires by itself.
- **Cost.** A list of at most about 150 offsets per peer. No format changes.
- **Limit.** That of [time-stays-early-after-step-back-during-delay](time-stays-early-after-step-back-during-delay.md): a report that takes longer than the last measured round trip, or than 3 s, is not corrected.
- **Tests.** `TestSmallStepsBackDuringDelayDoNotMoveTime`, `TestRandomStepsOfOneClockDuringDelayDoNotMoveTime`. On real processes the error went from 299 ms to 0.
