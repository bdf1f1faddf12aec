# K19: the search index kept the entries that an override had lost

**Found by.** A model reading the documents.

**How it showed.** Reproduced with the feeds of nine nodes in memory, not on real processes. After a rewind a mirror stood still while the new log was
shorter than its own, and then appended the new entries to the lost ones, with a current watermark.

**Cause.** A position was compared by its Raft index alone.

**Fix.** A rewind follows an outage, so a replaced index gets a timestamp that is over 2 s later. Each mirror remembers where its timestamps jump.
From cluster version 3 a subscription has the cursors' timestamps, and a source sends a snapshot to a cursor that is past a jump but older than it. A
mirror accepts such a snapshot although its index is lower, ignores the lost entries from a source that still has them, and reconnects when an update
both overlaps its log and jumps. A replica whose own mirror has lost entries publishes a snapshot. Comparing only with the source's head was not
enough: a few lost entries are replaced before a subscriber has reconnected.

**Cost.** About 8 bytes per shard in a subscription. A subscriber that changes its source in the middle of catching up may get a needless snapshot.

**Tests.** `TestMirrorsReloadARewoundShard`, `TestPublishingAnEarlierIndexLaterIsARewind`, `TestReplicaReplacesLostEntriesInItsOwnIndex`.
