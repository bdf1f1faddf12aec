# reports5-3: `1,500` was granted as 1

- **Found by** a tester, a model, on real processes.
- **Symptom.** `a:1,gold,1,500,` under a header with an ignored fourth column.
- **Cause.** Surplus blank fields were accepted, and the displaced 500 fell into a column that takes any text.
- **Fix.** A row with surplus fields is an error if such a column has a value. A row that also omits its last, empty field equals a valid one with the note 500, and cannot be told from it.
- **Test.** `TestInvalidFileSendsNothing`.
