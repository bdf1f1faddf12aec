# A repeated `replace-node --immediately` orphaned its running successor

- **Found by** a model testing [the fix for the default mode](withdrawal-orphans-running-successor.md). After a killed command, the repetition withdrew the removal and created a second successor at the first one's address. `status` then said "node  answers at its address". Promise OP-5.
- **Cause.** The repetition was checked with the default mode, and without its address. A removed node reports no name.
- **Fix.** The check uses the command's mode and address. `status` gives a removed node's ID.
- **Cost.** None.
- **Test.** `TestRepeatedReplacementKeepsItsRunningSuccessor`, for each mode.
