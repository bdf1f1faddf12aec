# core17-1 to core17-3: a player's rejection hid a service's later write under its key

- **Found by** a tester, a model, on real processes. c57a456f has all three.
- **How it showed.** A player token's transfer was rejected, and a game server's retry under the same key succeeded. A status read or `abandon_key` still answered with the rejection, so a caller who then took a new key paid twice.
  That happened under the old ID of a player who had moved in between (core17-1), and on a deposed leader (core17-2).
- **Cause.** Both took the rejection for a final answer. It is the key's status only while no service's write exists, which neither of them can know.
- **Fix.** From cluster version 5 an ID with a successor answers `player_moved` or `player_erased` instead. A leader confirms that it leads before it answers an `abandon_key` with a recorded rejection.
- **The same mistake elsewhere.** The tester's comparison of a moved and an unmoved player also showed that a service's `abandon_key` stopped at an erased earlier ID, and answered `player_erased` for a write that a later ID had executed (core17-3). It now continues there too.
- **Tests.** `TestEarlierIDDoesNotAnswerWithAPlayersRejection`, `TestAbandonmentUnderAnEarlierIDIsFinal`, `TestAbandonmentReportsARecordedRejectionOnlyAfterARead`. The comparison then had no difference in 1,349 sequences.
- **Cost.** One round of heartbeats for an `abandon_key` that repeats a rejection, and two reads for one under an erased ID.
