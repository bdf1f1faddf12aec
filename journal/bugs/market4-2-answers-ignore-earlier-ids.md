# market4-2, guards4-6, market4-5: three answers ignored an earlier ID's key

- **Found by** two testers, models, on real processes.
- **Symptom.** After a move, a permanent result became `key_expired`, a quota hid a recorded `ok`, and the trail lacked an operator's attempt under a used key.
- **Cause.** The first two answered before the probe of the earlier IDs. The third was answered by an earlier ID, which had no trail entry to make.
- **Fix.** From version 5 the current shard decides with all records; see [the one lookup](../keys-of-moved-players.md).
- **Tests.** `TestMovesChangeNoAnswerUnderAKey`, `TestQuotaHidesNoResultOfAnEarlierID`, `TestTrailHasAnAttemptUnderTheKeyOfAnEarlierID`.
