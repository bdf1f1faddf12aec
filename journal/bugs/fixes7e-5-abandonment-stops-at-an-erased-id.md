# fixes7e-5: after an erasure, `abandon_key` under the old ID denied a write that had executed

- **Found by** a tester, a model, on real processes.
- **Symptom.** A sink got `player_moved` under the old ID and `ok` under the new one. After the player's erasure, `abandon_key` under the old ID answered `player_moved`, which says that the key is abandoned.
- **Cause.** The node learns the next ID from `get_player`, which names none for an erased ID. It then answered with the old ID's record.
- **Fix.** From version 5 it reads the successor from the ID's [report](../keys-of-moved-players.md), also for the erased IDs in between. Before, the answer is `player_erased`.
  At first a key that the old ID had not recorded still got `player_erased`, which was [wrong too](core17-1-rejection-hides-a-service-write.md).
- **Test.** `TestAbandonmentUnderAnEarlierIDIsFinal`.
- **Cost.** One more read for each erased ID on the way.
