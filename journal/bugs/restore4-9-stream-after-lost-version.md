# restore4-9, studio4-7: after a restore, a stream accepted a lost version

**Found by** two testers, both models: a consumer's copy kept items that a restore of a region, or of the world, had undone.

**Cause.** A stream rejected only a version above the player's. The player's first change after a restore skips far ahead, so a lost version then looked like an old one.

**Fix.** If the player's next version is at least 65,536 above the given one, a restore lies between them, and only a ledger entry with that version proves that it was kept. Otherwise the stream ends with `cursor_expired`.
The catch-up applies the same test, because a shard can be restored after the backfill.

Storing each player's last version before the skip would be exact, but adds a field to every player. Since [limits17-4](limits17-4-empty-claims-expire-stream.md), the gaps of the ledger must show a restore too.

**Tests.** `TestStreamAcceptsOnlyVersionsThatARestoreHasKept` and `TestStreamThatIsCatchingUpNoticesTheLossOfItsVersion`.

**Cost.** A kept version without an entry, such as that of `acquire_lease`, expires needlessly once the player has changed after a restore. The consumer reads the player again.
