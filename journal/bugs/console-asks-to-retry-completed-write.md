# The console asked for a retry of a completed write

**Found by** a model testing the clients and the console, by reading. It was reproduced with mocked responses only.

**Symptom.** After Retry had completed a new drop, its first submission said to retry from a list that was empty.

**Cause.** `sendRecord` did not check that its record was still stored.

**Fix.** It checks, and says that another submission would repeat the write.

**Cost.** None.

**Test.** The browser test "a submission that a retry has completed does not ask for another retry".
