# libraries-5: Forget deleted a later action than the one that its dialog named

**Found by** a model testing the console, on real processes. Release 7db0073 has it too.

**Symptom.** Window B asked whether to forget "Enable trading". Window A submitted "Disable trading" meanwhile, and B's confirmation removed that write and its key.

**Cause.** Forget removed the record of the subject, whichever submission owned it by then.

**Fix.** It compares the `submissionId` after the storage has been refreshed (libraries-1). If that differs, it removes nothing and says so.

**Cost.** None.

**Test.** The browser test "Forget keeps an action that another window has submitted during its confirmation".
