# fixes7e-7: a move that is pending during the finalization has no announcement (open)

- **Found by** a tester, a model, on real processes.
- **Symptom.** A move of version 4 waited behind a cut, and `upgrade finalize` succeeded. A mint that was retried under the new ID then created another player, and the move got `player_exists`.
- **Cause.** Only the start of a move announces it. `upgrade finalize` refuses during a cut, but only once the nodes have detected it.
- **Test.** `TestRetryUnderTheNewIDOfAMoveThatIsPendingAtTheFinalizationIsRefused` is expected to fail.

These were considered, and none was built:

| Option | Objection |
| --- | --- |
| Announce the pending moves at the upgrade | The announcement waits behind the same cut as the reservation |
| Create no player until every other shard has sent a message of version 5 | A cut then stops all new players, for the sake of a rare move |
| Let `upgrade finalize` wait for the pending moves of version 4 | The most promising. A replica's status needs a count of them: an outbox's count does not serve, because it need not reach zero under load |

A client that uses the new ID of a move from before the finalization only after `ok`, as version 4 requires, is not affected.
