# expired-token-accepted-during-clock-tie: a restarted node that hears one delayed peer accepts expired tokens

- **Found by** a model testing the dating of buys and the expiry of tokens on real processes.
- **Symptom.** All clocks were right. A node restarted with one inbound link cut and the other delayed by 800 ms. It served a token 250 ms after its expiry. The second release does too.
- **Cause.** The two clocks were tied, so `updateClock` skipped `updateUncertainty`, and `maxLag` stayed 0, which means a measured time. `GetCellTime` is the lower of the tied times.
- **Fix.** Without a majority's time, `maxLag` reaches the highest upper bound of any clock that the node hears, and is 10 s while a peer has sent no report. Expiry by the node's own clock in a tie [was reverted](tied-fast-clock-refuses-override.md).
- **Cost.** Such a node refuses a token as `unavailable` for up to its last 10 s. No format changes.
- **Limit.** A node that hears no peer and has a slow clock still has [only its log's time](tokens-expire-by-an-unconfirmed-clock.md).
- **Test.** `TestMaxLagIncludesTrueTimeWhileClocksAreTied` checks the bound. On real processes the read went from `ok` to `unavailable`.
