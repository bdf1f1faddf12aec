# U77: receipts and finished drops stay in memory

- **Found by** a model reading the journal.
- **Cause.** Both answer for their IDs without a time limit, and apply reads only memory. A receipt took 100 to 164 bytes.

## Receipts: fixed

From version 5 an old receipt is only in the store; [the design](../receipt-eviction.md) has the options.

- **Tests.** `TestOldReceiptLeavesMemoryAndKeepsItsDecisions`, `TestReceiptsOfVersion4LeaveMemoryOnlyAfterFinalization`, `TestOutdatedEvidenceDoesNotReverseAReceiptAgain`,
  `TestCollidingReceiptsAreEachPaidAndReversedOnce`, and `TestReceiptThatHasLeftMemoryIsPaidOnce` in the simulator.
- **Cost.** 1 MiB for each shard that has a receipt. A request for an old receipt, or a false positive of the filter, takes a disk read and a second commit. A start still reads every receipt.

## Finished drops: open

`TestShardReleasesDropLongAfterItsEnd` is the expected failure. A finished drop is already only its encoded record.

- **Not built.** The receipts' mechanism needs each use of a record to be a request that can wait. A drop is used by commands, reads and eight kinds of message, and some of those carry its definition:
  a shard that missed the evicted record would learn the drop again, and sell its stock again. Deleting it would also end a [drop's answers](K38-drops-stay-in-memory.md).
