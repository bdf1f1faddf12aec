# K58: a drop with many auctions is refused for minutes after a restore (open)

**Found by** a model reading the journal, and reproduced by `TestDropWithManyAuctionsCanBeCreatedAfterRestore`, an expected failure.

**Cause.** An auction's ID has 31 bits for its sequence, which is two a second if no restore may issue one twice. From version 4 an auction takes two, to have an [odd ID](../rounded-ids.md).

**Not fixed**, and no change was built. An allowance for a burst would overlap the range of a second restore that follows soon, which gives one ID to two auctions.
More bits need another layout of every ID. The refusal has no effect and can be retried.

Other designs that were considered:

| Design | Why not |
| --- | --- |
| Use the numbers between the backup's time and the restore | An earlier restore of the same backup may have issued them |
| A higher rate | 1,000 auctions in 10 s would use up the 31 bits in 250 days |
| One sequence number for a drop's copies on different shards | It is safe, because the ID has the shard too, but only divides the wait by the number of shards: 85 s for 1,000 auctions on six. It also needs a second rule by which every shard derives a drop's IDs |
