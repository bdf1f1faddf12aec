# A frozen bidder won an auction after the restore of a version 1 backup

- **Found by** a model reading the restore code. Promise EC-9.
- **Symptom.** On real processes, with a backup of the first release, an overdue auction was sold to a frozen bidder whose region started 18 s after the auction's. With no delay it was cancelled.
- **Cause.** In version 1 only the player's shard has a freeze. It tells the others in its first entry, and they wait at most 10 s for another region.
- **Fix.** `restore` writes each freeze of a version 1 shard into every other shard, as later versions store it.
- **Cost.** `restore` reads the files of such a backup once more, and writes a record for each frozen player and shard.
- **Test.** `TestRestoredShardOfVersion1HasEveryFreezeInItsFirstEntry`. The real-process case passes, and so does its audit.
