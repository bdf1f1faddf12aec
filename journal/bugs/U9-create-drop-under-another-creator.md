# U9: a `create_drop` that is retried under another creator creates a second drop

- **Found by** a model that read the docs.
- **Cause.** A key belongs to one player, and its ID is a hash of both.
- **Fix, in part.** From version 5 a drop's definition has a digest of the key and the payload, without the player. A shard that has such a drop answers with its ID, also while the creator is down,
  and after `opens_at` has passed. `TestCreationThatIsRetriedUnderAnotherPlayerCreatesOneDrop`.
- **Open.** If the first definition has not reached the second creator, both drops exist. `TestCreationThatIsRetriedBehindACutCreatesOneDrop` is the expected failure.
- **Why no fix exists.** The second creator has the same log and input whether or not the first has executed the key. Two promises conflict: a retry takes effect once, and a drop can be created while another cell is down or cut off.
  Deriving the creator from the key keeps the first only by giving up the second for that key; a caller who then takes a new key has the same two drops.
- **Rejected.** Cancelling one drop once a shard knows of both. No shard can tell whose ID the caller has published, since a paused node can execute the first attempt last, and both may have sold copies.
- **Cost.** 11 bytes in each definition, which also travels with requests to a bucket or an auction, and one map entry per drop and shard.
