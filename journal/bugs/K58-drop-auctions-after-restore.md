# K58: a drop with many auctions is refused for a while after a restore (open)

**Found by** a model reading the journal. `TestDropWithManyAuctionsCanBeCreatedAfterRestore` is the expected failure.

**Cause.** An auction's ID has 31 bits for its sequence, which is two a second if no restore may issue one twice. From version 4 an auction takes two, to have an [odd ID](../rounded-ids.md).

**Partial fix**, from version 5. The ID has the auction's shard too, so a drop's copies on different shards share a sequence number. A drop takes as many as its fullest shard has auctions,
still from a range that no other drop or restore has. By that count, 200 auctions on five regions of four shards wait 11 s instead of 205 s.
A flag in the definition selects the rule, so earlier drops keep their IDs. It costs nothing else.

**Tests.** `TestRestoredWorldWaitsOnlyForTheAuctionsOfOneShard`, `TestAuctionsThatShareSequenceNumbersHaveDifferentIDs`.

**Open.** A small world with many auctions still waits: 171 s for 1,000 on three regions of two shards. The refusal has no effect and can be retried.

| Design | Why not |
| --- | --- |
| An allowance for a burst | It overlaps the range of a second restore that follows soon, which gives one ID to two auctions |
| Use the numbers between the backup's time and the restore | An earlier restore of the same backup may have issued them |
| A higher rate | 1,000 auctions in 10 s would use up the 31 bits in 250 days |
| More bits | They need another layout of every ID |
