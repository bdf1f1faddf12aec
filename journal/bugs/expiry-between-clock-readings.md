# A token that expired during its check was refused as "time not confirmed"

- **Found by** a stress run of `TestRequestThatArrivesAfterItsTokenHasEndedIsRefused` with `-race` on two busy cores: 1 of 15 runs failed.
- **Cause.** The check read the lower bound of the time, and then the upper bound. An expiry between the two readings looked like an uncertain clock, so the request got `unavailable` instead of `unauthenticated`.
- **Fix.** It reads the upper bound first.
- **Test.** `TestTokenThatExpiresDuringItsCheckDoesNotBlameTheClock`.
- **Cost.** None.
