# core6-7: after an accepted wrong date was corrected, new UUIDv7 keys got `key_expired`

- **Found by** a tester, a model, on real processes.
- **Cause.** `clock accept` counts the step towards the retention, so the shard expires every key before the wrong date less the retention. That watermark only rises, because a deleted key must not execute again.
- **Tried.** Stopping the watermark at the newest key, by the table's counts of keys. A count spans 70 minutes, and so covers the present. Lowering the watermark was rejected: the range deletions, the audit's sums and the keys in memory assume that it never falls.
- **Fix.** When the watermark jumps past the keys in memory, the table knows exactly which of the skipped dates never had a key, and stores the last 8 such ranges, from cluster version 5. A key in one of them that is current by the shard's time executes,
  and is recorded under its permanent ID, which every expired key is looked up by anyway. A deleted key is in no range.
- **Test.** `TestNewKeyExecutesAfterAnAcceptedWrongDateIsCorrected`; `accepted_wrong_date_expires_new_keys.py`.
- **Cost.** Until the true time reaches the watermark, each key costs what an opaque one does: a disk read, and a record that is never deleted.
- **Limit.** By reasoning, dates that expired gradually are in no range: those of a wrong date that was under the retention, and then kept for the rest of it.
