# K65: the online conservation check missed a wrong listing record

**Found by** a model reading the journal. The test below reproduces it: a unit added to a listing's record left the shard's totals balanced.

**Cause.** When `Move` took over the running total of held value, the total followed what was moved, and no longer the record.

**Fix.** As in the first release, a listing's goods, deposit and bid are counted from its record at each change, and `Move` leaves them out. The total is in memory only, so no rule or format changes.

**Cost.** 24 bytes for each open listing on each replica.

**Test.** `TestOnlineCheckFindsAListingThatDiffersFromWhatWasMoved`.
