# U10: a second import under the default name looked like a success

- **Found by** a model that read the manual.
- **Symptom.** A second payment without `--name` skipped each player whose rows were the same, and exited with 0.
- **Cause.** The default name makes it a repetition of the first import.
- **Fix.** Without `--name` or `--from-line`, a skipped player makes the command fail, with both ways out. A tester found that the first message called the players unpaid, and first suggested a new name, which after an interruption pays twice (fixes7c-3). It now says that they were paid, and names the resumption first; the exit status stays, because the two cases cannot be told apart. Requiring `--name` was rejected, because it would also break a first import. A mistyped account number still creates a player: a mint is the documented way to create one.
- **Test.** `TestImportCountsPaidAndSkippedPlayers`.
