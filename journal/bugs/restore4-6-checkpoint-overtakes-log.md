# restore4-6: an election during the catch-up discarded the backlog

- **Found by** a tester, a model.
- **How it showed.** After an outage and a restart of the leader, 3 or 4 of 5 times were never restorable.
- **Cause.** A checkpoint was uploaded ahead of the log, and the next leader resumed after it.
- **Fix.** A checkpoint waits until the log has reached it.
- **Test.** `TestCheckpointDoesNotOvertakeTheLog`.
- **Cost.** While the log is over a minute behind, the shard uploads no checkpoint.
