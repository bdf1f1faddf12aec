# backup-5: the retry of an executed write got `invalid_argument`

**Found by** a model testing backups and upgrades, with `backup-5-recorded-key-gets-error.py`.

**Symptom.** A catalog update and a drop that 0328a7b had executed were answered as invalid when they were retried after the upgrade.

**Cause.** The node applied checks that the first release lacks before any shard had seen the key. A comparison of the two releases found the same for an unknown
query parameter of `POST /v1/write`, and for an `Idempotency-Key` header that is malformed, is not ASCII, or matches the body's key only with its escapes.

**Fix.** A write that fails only such a check is still translated. The node reads its key's status, and sends it to the shard if there is a record, which gives that result or `key_conflict`.
Otherwise the error stands. It needs no new rule of the shard, so it holds in every cluster version.

**What remains.** A catalog file beyond the parser's limit on lines after inline values cannot be parsed, so it has no payload to compare. `GetRequestStatus` has its result.

**Cost.** Such an invalid write takes a status read, and gets `unavailable` while its shard does not answer.

**Tests.** `TestCheckThatAReleaseLacksSparesTheRetryOfARecordedWrite`, `TestMalformedKeyHeaderFindsOnlyARecordedWrite`.
