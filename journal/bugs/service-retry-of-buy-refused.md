# service-retry-of-buy-refused: a node that cannot date buys refuses a game server's retry of a player's buy

**Found by** a model testing the fix of [retry-of-decided-buy-refused](retry-of-decided-buy-refused.md) on real processes. That fix is incomplete. The second release does not have the bug. Promises G4-2, G4-4.

**Steps.** In a cell of three, a `buy_drop` with a player token is `ok`. Delay one node's outbound links by 120 ms, and restart it. 10 s later, retry the same key and parameters there with a service token.
The answer is `unavailable` instead of the recorded `ok`. The player's token gets `ok`, and so does the service's without the restart.

**Cause.** `newStatusQuery` sets `IncludePlayerWrites` only for player tokens, so the node finds no record.

**Failed attempt.** Setting it for services answers the retry, but also submits a buy with other parameters. A shard executes that under the service's own record, undated, so it could win from before the opening.
The status read cannot compare parameters.

**Fix.** From cluster version 3 the read includes players' writes, and the undated buy has an expired `NotAfter`, so its shard returns a record or refuses it.
The shard checks `NotAfter` after the redirects to the key's other spellings.

**Cost.** No new format. Version 2 has no `NotAfter`, so the refusal remains until finalization.

**Tests.** `TestServiceRetryOfPlayerBuyNeedsNoDate`, whose scripted shard now honors `NotAfter`, and `TestBuyWithExpiredNotAfterOnlyReturnsItsRecord`.
