# A tied node with a very fast clock refused the operator's token

- **Found by** a model testing drop openings on real processes. Promise FM-5. No release has it.
- **Symptom.** One node was down, and another restarted 400 days fast. `status` showed it as down, `override` failed with an expired token, and no shard served.
- **Cause.** Since a679552, `EstimateCellTime` was at least the node's own clock in a tie.
- **Fix.** That part is reverted. The [bound on the lag](expired-token-accepted-during-clock-tie.md) still refuses a token that has expired during a delay.
- **Cost.** If the tied peer is over 10 s slow, only the log's time plus the uptime bounds the expiry, as for [a node that hears no peer](tokens-expire-by-an-unconfirmed-clock.md).
- **Test.** `TestTiedNodeDoesNotExpireTokensByItsFastClock`.
