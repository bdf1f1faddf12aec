# U30, reports5-5, studio4-6: `get_request_status` knew a key only under the ID that executed it

- **Found by** a review of the documents, and two testers, models, on real processes.
- **Symptom.** The new ID answered `key_not_found` for a write that had taken effect, so a repeated bulk job reported a moved player as paid again.
- **Cause.** The read had no probe.
- **Fix.** From version 5 it passes [the one lookup](../keys-of-moved-players.md). An old ID without a record answers `player_moved`, because the write may have executed under the new one.
  A service's `abandon_key` under an old ID continues to the current one before it answers, so its rejection is final.
- **Tests.** `TestMovesChangeNoAnswerUnderAKey`, `TestAbandonmentUnderAnEarlierIDIsFinal`.
