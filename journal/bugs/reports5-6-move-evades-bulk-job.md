# reports5-6: a move evaded a bulk claw-back or freeze

- **Found by** a tester, a model, on real processes.
- **Symptom.** `skipped,player_moved`, and exit status 0.
- **Cause.** The job did not follow `error.player`, which the Go client's error also lacked.
- **Fix.** The job follows each move, and reports the new ID. Two rows that lead to one player count once. Any skipped player makes the exit status non-zero.
- **Test.** `TestJobFollowsMovesAndReportsUnconfirmedRegions`, `TestRecipes`.
