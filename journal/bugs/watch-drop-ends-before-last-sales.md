# Go `WatchDrop` ended on a closed drop before its last sales

**Found by.** A model testing the clients.

**How it showed.** The iterator ended with `closed`, no waiter and `sold_count` 40, and the final count was 42 or 43, in 6 of 12 drops.

**Cause.** The creator shows a close before the other regions have heard of it, and `get_drop` compared only the buckets' sold counts. A cancellation had
the same gap.

**Fix.** A read of a closed or cancelled drop is repeated for up to 750 ms while a bucket has not heard of the end, or has waiters that the creator does not
show. After that the bucket is marked `stale`.

**Cost.** A read just after a close or cancellation takes another round trip or two.

**Test.** `TestEndedDropWaitsForTheLastSaleOfEachBucket`.
