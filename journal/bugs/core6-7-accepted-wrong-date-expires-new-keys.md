# core6-7: after an accepted wrong date is corrected, new UUIDv7 keys get `key_expired`

- **Found by** a tester, a model, on real processes. **Open.** `TestNewKeyExecutesAfterAnAcceptedWrongDateIsCorrected` is the expected failure. Opaque keys work meanwhile.
- **Cause.** `clock accept` counts the step towards the retention, so the shard expires every key before the wrong date less the retention. That watermark only rises, because a deleted key must not execute again.
- **Tried.** Stopping the watermark at the newest key, by the table's counts of keys. A count spans 70 minutes, and so covers the present.
- **Built and undone.** The table stored the ranges of dates that had expired without a key, and executed their keys once they were current again. That [executed keys that had been answered `key_expired`](fixes13a-6-expired-key-executes-later.md).
- **Why it stays.** A key that got `key_expired` must never execute (ID-1), and the shard stores nothing about such an answer, which a read can give too. So it cannot tell that key from a new one of the same date.
  A fix needs a log entry for every such answer, kept without a limit.
