# Go's `WatchDrop` did not yield the `stale` mark

- **Found by** a model testing the clients. During a cut the iterator's last state lacked a completed sale and was not `stale`, although the node's answers were. Promises BR-12 and DR-19.
- **Cause.** The iterators discarded every answer with an unchanged version, and marks change under one version.
- **Fix.** Both iterators compare the whole state, except its consistency token.
- **Cost.** One copy of each answer. The mark arrives at the end of a poll, which takes 5 s.
- **Test.** `TestWatchYieldsChangesUnderOneVersion`.
