# The retry of an executed write was refused as `overloaded` if its upper-case key had no alias

- **Found by** a model testing this release's fixes. It breaks G4-4, and is a regression of [this fix](refused-write-uses-daily-quota.md).
- **How it showed.** A player with one record of a daily quota left wrote under an upper-case UUIDv4. On nearly full disks, all 15 retries got `overloaded`.
- **Cause.** Before it shed a write, a leader followed only a recorded alias to the canonical key.
- **Fix.** From version 3, `shedCall` repeats the write under its canonical key if the key is unused as spelled. There it gets its result, or goes through admission as a new write.
  The spelling must have been looked up, because version 1 may have recorded it.
- **Rejected** without a trial: checking the canonical key in `FindResult`. That needs more evidence from disk, which log entries carry.
- **Cost.** A second lookup for each shed write in a non-canonical spelling. Such a write may be admitted without an alias, as at a quota's limit.
- **Test.** `TestShedWriteIsRepeatedUnderItsCanonicalKey`.
