# fixes7e-7: a move that was pending during the finalization had no announcement

- **Found by** a tester, a model, on real processes.
- **Symptom.** A move of version 4 waited behind a cut, and `upgrade finalize` succeeded. A mint that was retried under the new ID then created another player, and the move got `player_exists`.
- **Cause.** Only the start of a move announced it. `upgrade finalize` refuses during a cut, but only once the nodes have detected it.
- **Fix.** A shard's first entry of version 5 records its pending moves, and its status lists them until they are decided. `upgrade finalize` succeeds only once every replica applies version 5 and the new ID's leader has committed an announcement of each. `upgrade status` counts them. The [design file](../keys-of-moved-players.md#moves-that-are-pending-at-the-upgrade) has the rejected options.
- **Tests.** `TestRetryUnderTheNewIDOfAMoveThatIsPendingAtTheFinalizationIsRefused` cuts after each step of the move, with either region upgraded first. `TestFinalizationAnnouncesAMoveThatIsPendingBehindACut` runs the command on real processes.
- **Cost.** One call and one log entry for each such move, and a scan of the shard's account rows at the upgrade.
- **Limit.** While the command runs, or after it has failed, version 4's rule still holds. So it does for a pending move in a restored backup of version 4, until its regions have connected or the command has run.
