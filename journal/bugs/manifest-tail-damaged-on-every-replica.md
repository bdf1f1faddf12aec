# A manifest whose last record was damaged on every replica was not repaired

**Found by** a model that overwrote 8 bytes in the middle of each node's manifest, in a world with an archive.

**Symptom.** Each node logged `discarding a replica whose store is older than its log` and kept no `salvage-N` or `corrupt-N`. The repair from the archive found no log, and the shard had no leader.

**Cause.** Pebble treats any invalid chunk of a manifest as a torn write, and opens the state before it without an error. Only a store that reported damage was copied.

**Fix, for damage before the last record.** Pebble syncs each record, so only the last can be torn. `checkManifest` reports corruption if a valid record starts after an invalid chunk.

**Fix, for the rest.** No replica is discarded unless a copy has its log, whatever the cause. `NewHost` compares each such log with those of the copies, and returns `ErrSalvageCopyRequired` before it deletes anything.
The node reopens its directory, and links the closed store and log into `salvage-N`. That also covers an old, emptied or deleted store beside a current log. No format changes.

| Case | Copy |
| --- | --- |
| A restart while the shard waits for the archive | None: the first has the same log |
| The remaining records of a replica that has moved away | None: the store has no checkpoint, and the topology places the shard elsewhere |
| An earlier copy's log is unreadable | One for each start, so that the node does not loop |

**Rejected.** Treating every invalid tail as corruption discards stores after an ordinary power loss. Linking the files of the open store races with Pebble's flushes and compactions.

**Cost.** Such a start opens the directory twice. The copy holds the discarded replica's disk space until the repair ends or needs it.

**Limits.** Without an archive this is [damaged live state on every replica](live-state-damaged-on-every-replica.md). A shard with no entry in the log gets no copy, since a rebuild needs one.

**Tests.** `TestReplicaIsDiscardedOnlyAfterItsLogIsCopied`, `TestDeletedReplicaRequiresNoSalvageCopy`, `TestDamageInTheLastRecordOfTheManifestKeepsTheLog`, and the third round of `TestRepairFromArchive`.

On three real nodes, the manifests were overwritten from the last flush on, just after the first log segment was recycled. Before, a shard stayed without a leader. After, each node kept a copy and rebuilt from the archive, and the audit had every mint.
