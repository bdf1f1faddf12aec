# A watch that was retried late in its wait timed out

- **Found by** a model reading the TypeScript client. The Go client had the same mistake, in `Read` and `Submit`. Its iterators wait for only 5 s.
- **How it showed.** The node of two TypeScript viewers with `waitMs: 30000` was killed after 15 s. Both got `unknown` after 40 s, although two nodes were healthy. The Go client was shown against a mock node only.
- **Cause.** A watch's default timeout is 10 s plus one `wait_ms`, but each retry sent the whole `wait_ms`.
- **Fix.** A retry sends what remains of the wait, and at least 1 ms, because zero selects the default. The same viewers get the unchanged listing after 30.1 s.
- **Other waits,** by reading. A write's `wait_ms` does not extend its timeout, and a pending write is retried until the timeout anyway. A node forwards a write with its remaining wait.
  The console sends no watch and no `wait_ms`, and ledger streams have none.
- **Cost.** None. No format changes.
- **Tests.** `TestRetriedWatchSendsItsRemainingWait`, and "watches that are retried ... send their remaining wait" in the TypeScript client. Every case fails without the fix.
