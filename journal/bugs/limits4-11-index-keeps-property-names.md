# limits4-11: the index kept every property name

- **Found by** a tester, a model.
- **Symptom.** After 40,000 closed listings with 32 names of their own each, index nodes had a live heap of 604 MiB, against 48.
- **Cause.** Nothing removed a property's name, bucket or book.
- **Fix.** The sweep removes a bucket in which it leaves no entry, and a name with its last bucket. Its budget came only from removals, 24 entries each, which a listing with 32 new buckets outruns, so each new bucket adds to it.
  A sweep's cursor is an index of the list of scopes, and a catalog's installation has a second cursor, so a removal leaves a hole for reuse. The same case now ends at 84 MiB.
- **Test.** `TestIndexForgetsThePropertyNamesOfClosedListings`.
- **Cost.** 32 entries of sweeping for each new bucket. The sweep runs only while listings change, so an idle index keeps the last ones.
