# fixes7f-5: an erased player's earlier ID denied a key that had executed

- **Found by** a tester, a model, on real processes.
- **Symptom.** `get_request_status` answered `player_moved` before the erasure, and `key_not_found` after it.
- **Cause.** Only a moved ID named its successor, and an erased one was treated as active.
- **Fix.** Such an ID answers `player_erased` for a key that it lacks, or that only a player token has used (fixes8b-1, `TestPlayersRecordHidesNoWriteOfAnErasedLaterID`).
- **Test.** `TestAbandonmentUnderAnEarlierIDIsFinal`.
