# reports5-8: five ordinary lists were refused

- **Found by** a tester, a model, on real processes.
- **Symptom.** A data frame's index, a heading with a comma, `1500,00`, a list without a header, and one that repeats a player.
- **Cause.** Each was outside the format, and `--ignore-column` split its value at commas.
- **Fix.** All five are read. The separator is now the first one outside quotes.
- **Test.** `TestEquivalentFilesSendTheSameRequests`, `TestListOfPlayersNeedsNoHeaderAndMayRepeatThem`.
