# U16: entries in flight could overshoot a restored shard's ledger range

**Found by** a model reading the journal. No repeated number was reproduced; the figures below are computed from the limits.

**Cause.** The leader delays an entry only once it has applied those that passed the range. Three were in flight, each with up to 1.7 MB of commands and messages, or about 570,000 ledger entries: 6.6 s of positions in all.

**Fix.** Within 2^20 positions of the range's end, the leader has one entry in flight. That overshoots by at most 2.2 s, and a protected cell's restore takes over 3 s.

**Limits.** A whole restore whose first entry follows such an entry within 2.2 s could still repeat positions. Excluding that would pause every restored shard for as long.
Holds and versions need no limit of their own: their ranges are 10^9 holds a second, and 10^6 changes a second of one object, and a shard applies fewer commands than that.

**Test.** `TestLeaderHasOneEntryInFlightNearTheEndOfItsLedgerRange`.

**Cost.** A restored shard does not pipeline entries in its first 4 s, or while it averages 256,000 ledger entries a second.
