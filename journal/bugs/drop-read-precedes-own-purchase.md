# A buyer read its drop as `scheduled`, or got `drop_not_found`

- **Found by** a model checking a record of requests under slow disks. With syncs of 300 ms in the creating cell, 9 of 12 reads after a successful purchase or entry were stale. Promises BR-12, G6-1 and DR-13.
- **Cause.** Each shard opens a drop by the time of its own log. The creator answered from its last entry until the opening was [500 ms overdue](drop-hidden-by-stale-time.md).
- **Fix.** The leader postpones such a read until it has applied the announcement or opening. That starts 100 ms early, because another cell's clock may be that far ahead.
- **Cost.** Reads of a drop and its auctions wait around those two instants, for at most 600 ms. A shard postpones 256 reads, and refuses further ones retryably.
- **Test.** `TestReadAtTheOpeningOfADropWaitsForItsEntry`.
