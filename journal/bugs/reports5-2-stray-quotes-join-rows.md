# reports5-2: two stray quotes removed rows of a file

- **Found by** a tester, a model, on real processes.
- **Symptom.** A note that started with a quote and a later one that ended with one made one field of the rows between them. Those players got nothing, and the job succeeded.
- **Cause.** A quoted field may span lines.
- **Fix.** A record of several lines is an error if its first and its last line each have a valid player in that column. Checking only the last line refused a real multi-line note that precedes the player's column.
- **Test.** `TestInvalidFileSendsNothing`, `TestEquivalentFilesSendTheSameRequests`.
