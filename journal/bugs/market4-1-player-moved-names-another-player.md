# market4-1: `player_moved` named another player

- **Found by** a tester, a model, on real processes.
- **Symptom.** A service's `abandon_key` under the old ID, of a key that a player token had used, named an ID in region 0. The caller abandoned the key there, and the charge executed.
- **Cause.** The mark of a player's write overwrote `Value`, which has the region in `player_moved`.
- **Fix.** From version 5 `player_moved` gets no mark, and a player's rejection does not replace it. The property test found that second case. A recorded `player_moved` takes its ID from the account, which also corrects the stored ones.
- **Test.** `TestPlayerMovedNamesTheNewIDAfterAnAbandonment`.
