# The count of closed listings included the IDs that a restore skipped (disks-3)

**Found by** a model testing disk faults on a restored world. It flipped a bit in a different table of a shard's closed listings on each node.

**Symptom.** No replica became ready, and reads of those listings got `unavailable`.

**Cause.** `newArchiveRange` expected a record for every ID up to the last, but a restore skips IDs. Trades had the same defect.

**Fix.** From cluster version 3, a shard's header records the IDs of listings and trades that each restore skips, and the count excludes them.

**Rejected, by reading the code.** The audit accepts any gap that ends where a skip may end. As a proof of completeness, that would hide the loss of the last records before a restore.

**Cost.** About 40 bytes of the header for each restore.

**Test.** `TestCountedRangeExcludesIDsThatRestoresSkipped` fails without the fix. The reproduction now ends healthy.
