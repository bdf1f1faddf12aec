# An item's history was out of order when a region returned between two pages

**Found by** a model reading the code, and reproduced in the test world.

**Cause.** The page token had no position for a shard that had not answered, so the next page began with that shard's oldest entries, after newer ones.

**Fix.** The token marks that shard's region. The following pages leave it out too, and name it in `missing_regions`.

**Cost.** The whole history then needs a new query. The mark needs cluster version 3.

**Test.** `TestItemHistoryStaysInOrderWhenARegionReturnsBetweenPages` in `internal/service/history`.
