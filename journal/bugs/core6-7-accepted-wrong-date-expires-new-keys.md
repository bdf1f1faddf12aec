# core6-7: after an accepted wrong date is corrected, new UUIDv7 keys get `key_expired`

- **Found by** a tester, a model. **Open.** `TestNewKeyExecutesAfterAnAcceptedWrongDateIsCorrected` is the expected failure. Opaque keys work meanwhile.
- **Cause.** `clock accept` counts the step towards the retention, so the shard expires every key before the wrong date less the retention. That watermark only rises, because a deleted key must not execute again.
- **Tried.** Stopping the watermark at the newest key, by the table's counts of keys. The test still got `key_expired`, because a count spans 70 minutes and so covers the present.
  An exact stop would fail too as soon as one caller with the wrong date writes, and it would let an idle shard execute keys that are older than the retention.
- **Not tried.** Lowering the watermark when the clocks are set back, to just above the newest deleted key. That needs a new stored field. The range deletions, the audit's sums and the watermark of the keys in memory
  all assume that it never falls, and a mistake there executes a write twice.
