# market4-3: a retry during a move hid an executed key, or executed it again

- **Found by** a tester, a model, on real processes. The second execution was seen once, and then reproduced for 5 of 5 players.
- **Symptom.** Under the new ID of a pending move, a charge got `player_not_found` forever. A mint created the ID, so the player was paid twice and the move failed.
- **Cause.** The new ID's shard did not know of the move yet, and later preferred its own record.
- **Fix.** From version 5 a move is announced before it is pending, and an earlier ID's record precedes the new one's; see [the one lookup](../keys-of-moved-players.md).
- **Tests.** `TestRetryUnderTheNewIDOfAPendingMoveIsRefused`, `TestLookupFromBeforeTheArrivalIsRefused`, `TestAnnouncementWithoutAMoveBlocksNothing`.
- **Cost.** One more round trip for a move.
