# U10: a second import under the default name looked like a success

- **Found by** a model that read the manual.
- **Symptom.** A second payment without `--name` skipped each player whose rows were the same, and exited with 0.
- **Cause.** The default name makes it a repetition of the first import.
- **Fix.** Without `--name` or `--from-line`, a skipped player makes the command fail, with both ways out. Requiring `--name` was rejected, because it would also break a first import. A mistyped account number still creates a player: a mint is the documented way to create one.
- **Test.** `TestImportCountsPaidAndSkippedPlayers`.
