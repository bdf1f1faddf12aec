# fixes13a-6: a key that had got `key_expired` executed later

- **Found by** a tester, a model, on real processes. No release had it.
- **Symptom.** After an accepted downtime of 3 days, a write and its `abandon_key` got `key_expired`. The write executed once the retention was lengthened, or the date set back.
- **Cause.** The fix of [core6-7](core6-7-accepted-wrong-date-expires-new-keys.md) took a range of dates without a recorded key for unused, although the shard had answered for keys in it.
- **Fix.** The ranges are removed. Expiry again depends only on a watermark that never falls.
- **Tests.** `TestExpiredKeyStaysExpiredAfterTheClockIsSetBack`; `expired_key_executes_later.py`.
- **Cost.** core6-7 is open again.
