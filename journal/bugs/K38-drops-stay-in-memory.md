# K38: every shard keeps every drop in memory (open)

**Found by** a model reading the journal, and reproduced by `TestShardReleasesDropLongAfterItsEnd`, an expected failure.

**Cause.** Nothing removes a drop. Its definition answers for its ID and auctions, and its sales serve `list_drop_winners` and reversals, for which no time limit is documented.

**Not fixed**, and no change was built. Deleting drops after a retention would end those answers, which is a weaker promise. Keeping them needs drops and sales that are read from disk, also by a reversal.

It is now part of [U77](U77-memory-only-grows.md).
