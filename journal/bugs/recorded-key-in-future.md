# The retry of an executed write got `key_in_future` after the clock was set back

- **Found by** a model reading the key table for K14.
- **Symptom.** A cell and its game servers ran an hour fast, and `clock accept` set the cell back. The retry of a write of that hour got `key_in_future`, which says that it was not executed.
- **Cause.** The table compared a key's time before it looked for a record. A status read uses the same check.
- **Fix.** From version 3 a record comes first.
- **Cost.** One lookup in memory for a future key.
- **Test.** `TestRetryFindsItsResultAfterTheClockIsSetBack`.
