# expired-token-accepted-during-clock-tie: a restarted node that hears one delayed peer accepts expired tokens (open)

- **Found by** a model testing the dating of buys and the expiry of tokens on real processes.
- **Symptom.** All clocks were right. A node restarted with one inbound link cut and the other delayed by 800 ms. It served a token 250 ms after its expiry. The second release does too.
- **Cause,** by reading. The two clocks are tied, so `updateClock` skips `updateUncertainty`, and `maxLag` stays 0, which means a measured time. `GetCellTime` is the lower of the tied times.
- **Left to try.** No fix has been attempted. During a tie, let `GetMaxCellTimeLag` return the distance to the higher time.
- **Test.** `TestMaxLagIncludesTrueTimeWhileClocksAreTied`, an expected failure. It checks the bound, not a token.
