# A manifest whose last record is damaged on every replica is not repaired (open)

**Found by** a model that overwrote 8 bytes in the middle of each node's manifest, in a world with an archive.

**Symptom.** Each node logs `discarding a replica whose store is older than its log` and keeps no `salvage-N` or `corrupt-N`. The repair from the archive finds no log, and the shard has no leader.

**Cause.** Pebble treats any invalid chunk of a manifest as a torn write, and opens the state before it without an error.

**What was done.** Pebble syncs each record, so only the last can be torn. `checkManifest` reports corruption if a valid record starts after an invalid chunk, before Pebble can rewrite the manifest.
The store and the log then move to `corrupt-N`, from which the repair works. `TestDamageInTheMiddleOfTheManifestKeepsTheLog` covers it.

**What remains.** Damage that leaves no later record intact cannot be told from a torn write by the manifest alone. Treating both as corruption would discard stores after an ordinary power loss.
It matters only if the log of the lost flushes was recycled. `recoverGroup` detects that, and would have to keep a copy of the log before it discards the replica.

**Test.** `TestDamageInTheLastRecordOfTheManifestKeepsTheLog` is expected to fail. It shows the storage layer's part only.
