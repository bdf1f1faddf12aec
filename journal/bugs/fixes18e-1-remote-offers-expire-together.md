# fixes18e-1: large offers of a party on another shard stalled writes at their expiry

**Found by** a tester, a model.

**How it showed.** 75 trades had one deadline, and their counterparty on another shard had offered 256 items in each. Others' slowest write took 266 to 397 ms.

**Cause.** The fix of limits17-5 weighed an expiry by the entries of its own shard's ledger. A remote party's refund is a message, whose entries the other shard appends.

**Fix.** From cluster version 5, a trade's expiry is weighed by its amounts if they are more than those entries. A mail has at most 16 amounts, and the tester's mails to another shard kept writes under 50 ms, so their weight is unchanged.

**Test.** `TestLargeOffersOfAnotherShardExpireInSeparateEntries`. The script's slowest write took 34 ms (one run).

**Cost.** Such refunds come later, like those of a local party.
