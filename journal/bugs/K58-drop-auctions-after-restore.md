# K58: a drop with many auctions is refused for minutes after a restore (open)

**Found by** a model reading the journal, and reproduced by `TestDropWithManyAuctionsCanBeCreatedAfterRestore`, an expected failure.

**Cause.** An auction's ID has 31 bits for its sequence, which is two a second if no restore may issue one twice.

**Not fixed**, and no change was built. An allowance for a burst would overlap the range of a second restore that follows soon, which gives one ID to two auctions.
More bits need another layout of every ID. The refusal has no effect and can be retried.
