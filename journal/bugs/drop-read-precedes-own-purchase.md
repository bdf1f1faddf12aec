# A buyer read its drop as `scheduled`, or got `drop_not_found`

- **Found by** a model checking a record of requests under slow disks. With syncs of 300 ms in the creating cell, 9 of 12 reads after a successful purchase or entry were stale. Promises BR-12, G6-1 and DR-13.
- **Cause.** Each shard opens a drop by the time of its own log. The creator answered from its last entry until the opening was [500 ms overdue](drop-hidden-by-stale-time.md).
- **Fix.** The leader postpones such a read until it has applied the announcement or opening. That starts 100 ms early, because another cell's clock may be that far ahead, and up to 500 ms earlier if timestamps show that one is.
- **Cost.** Reads of a drop and its auctions wait around those two instants, for at most 1.1 s. A shard postpones 8,192 reads, and refuses further ones retryably. A model testing the fix exceeded its first limit of 256 by polling 200 auctions.
  Its script still gets 100 refusals in 12,000 reads, instead of 700. By reading, they are of another shard's auctions, whose lookup at the creator returns after the announcement.
- **Open.** A region whose clocks are over 500 ms ahead still sells while the creator answers `scheduled`. A longer wait would let one wrong date block every scheduled drop's reads. Left to try: a bucket's report of a sale proves the opening.
- **Tests.** `TestReadAtTheOpeningOfADropWaitsForItsEntry`, `TestManyReadsAtTheOpeningOfADropWait`, and `TestDropIsNotScheduledOnceARegionWithFastClocksHasOpenedIt`, which has the expected failure.
