# fixes7a-2: the claw-back recipe missed an exploiter who had spent gold and moved

- **Found by** a tester, a model, on real processes.
- **Symptom.** It took 25,000 of 50,000, exited with 0 and unfroze the player.
- **Cause.** The recipe passed only the moved quantity to the new ID, and so listed both IDs. The job sent both rows under one key, and reported the second as done earlier.
- **Fix.** The recipe passes everything at a move. A claw-back fails a second row of one player with `duplicate_player`. Adding the rows was rejected, because a job learns of a move only as it runs.
- **Test.** `TestClawBackFailsASecondRowOfOnePlayer`.
