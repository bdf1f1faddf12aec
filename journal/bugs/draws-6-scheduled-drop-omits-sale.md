# draws-6: `get_drop` omitted an auction's sale after a missed postponement

**Found by** a model testing draws, with `draws-6.py`.

**Symptom.** A region behind a cut opened at the old time and sold its auction. `get_drop` showed `scheduled` and no sale, without `stale`.

**Cause.** The read skipped the auctions' shards while the creator's view was `scheduled`.

**Fix.** It asks them in that state too. **Cost.** A second round trip for a scheduled drop with auctions.

**Test.** `TestScheduledDropIsStaleIfShardOfAuctionDoesNotAnswer`. The script passes.
