# U1: a restored cell could sell a lost copy's serial again

**Found by** a model reading the journal, and reproduced in the state machine's test world: the creator's clock led by 20 s, and the new cell's was 10 s behind.

**Cause.** A restored shard took a drop for an older one by comparing the creator's date with its own. A fast new cell had the opposite error, and renewed the serials of later drops.

**Fix.** From cluster version 5 the restore collects each shard's last drop ID after the fence, and stores those in the restored shards. A drop is older exactly if its ID is at most its creator's.

| Option | Why not |
| --- | --- |
| Mark the drops in the checkpoint | A lost entry may have learned of a drop and sold it |
| The creator records the highest epoch that it knows | Another restore's fast clock can exceed this one's |
| Ask the creators by message | Two new kinds, and no answer until the reply |

**Tests.** `TestResumedShardRenewsSerialsOfADropThatIsDatedAfterItsRestore` and `TestResumedShardWithAFastClockKeepsTheSerialsOfALaterDrop`.

**Cost.** Up to 10 bytes per shard of the world in a restored shard's header.
