# 256 batches of watches locked a read-only subject out of a node

**Found by.** A model testing the clients.

**How it showed.** One TypeScript client started 600 watches in 3 s. 88 failed, and `getPlayer` ended `overloaded`. The release of version 2 had no failure.

**Cause.** The [limit on a subject's streams](guards-4-batch-decode-memory.md) counted each `SendBatch` as if it could still receive 4 MiB, until its last
watch returned. Unary requests shared that count.

**Fix.** Once a `SendBatch` has its request, it counts by what that can occupy, so about 8,000 small ones fit. Unary requests have their own count.

**Cost.** A subject can make a node hold 256 partly received unary requests in addition to its streams. `Batch` and event streams still count in full,
because they can hold large messages at any time.

**Tests.** `TestWaitingBatchesOfAReadOnlySubjectCountBySize`, `TestReadOnlySubjectAtItsStreamLimitCanRead`.
