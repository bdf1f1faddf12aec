# operator12-1: pruning deleted the last intact checkpoint

- **Found by** a model reading the code, and shown on real processes by a tester, a model: with a damaged chunk, with a missing one, and without a lost cell. All three pass with the fix.
- **How it showed.** With one damaged chunk in the last checkpoint of a shard whose cell stayed down, the archive was restorable from the checkpoint before it, until that left the retention.
- **Cause.** Pruning read only the manifest of the checkpoint that it kept as the oldest.
- **Fix.** It downloads that checkpoint's chunks first, except those that all earlier ones share, and otherwise tries the checkpoint before.
  Keeping one more checkpoint unread would cost no download, but fails with two damaged ones. The scrub's findings do not help: they are on the shard's leader, which is down in this case.
- **Test.** `TestPruningKeepsThePredecessorOfACheckpointWithAnUnreadableChunk`.
- **Cost.** One node downloads each checkpoint once, at up to 32 MiB/s.
