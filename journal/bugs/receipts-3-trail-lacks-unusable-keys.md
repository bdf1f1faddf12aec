# receipts-3: the trail lacked an action under an abandoned, future or expired key

- **Found by** a model testing idempotency keys.
- **Symptom.** A shard answered an operator's `freeze_player` with `key_abandoned`, `key_in_future` or `key_expired`, and the trail stayed empty.
- **Cause.** Of the failures of the key check, only `key_conflict` was recorded.
- **Fix.** From version 3 all four are recorded once. The record that keeps the retries out has the key's own time if that is in the future, and is permanent if the key has expired.
- **Cost.** A record for each such action. An executed action that is retried after its key's retention adds one `key_expired`, because the shard no longer knows that it is a retry.
- **Test.** `TestTrailHasAnActionUnderAnUnusableKeyOnce`.
