# U77: receipts and finished drops stay in memory

- **Found by** a model reading the journal. **Open.** `TestShardReleasesDropLongAfterItsEnd` is the expected failure. Receipts have no test of their own.
- **Cause.** Both answer for their IDs without a time limit, and apply reads only memory. A receipt takes 100 to 164 bytes.
- **Not tried.** Moving them to disk, as old idempotency keys are: the leader would read the record before it proposes, and log it as evidence. A receipt is decided on a message from another shard, which has no such lookup.
  Deleting them would pay a receipt twice, and end a [drop's answers](K38-drops-stay-in-memory.md).
