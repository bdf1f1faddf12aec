# A restored shard judged a drop's age by two regions' clocks

- **Found by** a model reading the fix of [backup-1](backup-1-drop-serials-after-restore.md). Promises DR-9, BK-9.
- **Symptoms.** On real processes, a drop that was created after a restore, before a second region had started, sold a serial outside its range there.
  The test world showed the opposite too: with the cells' clocks behind, a drop from the backup passed for a new one, and issued a serial twice.
- **Cause.** The shard compared the creator's time of the creation with the time of its own first entry.
- **Fix**, from version 3. The time of the `restore` command is the same on every shard. Each keeps it, and a new drop records it. A drop with any other value is from the backup.
- **Cost.** An optional field in the definition. A world that an earlier release restored has no such time, and still compares the clocks.
- **Tests.** `TestDropCreatedBeforeRestoredRegionStartsKeepsItsSerials`, `TestDropRestoredUnderSlowClocksIssuesNoSerialTwice`. The real-process case passes.
