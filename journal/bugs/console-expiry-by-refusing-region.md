# The console expired a write by the clock of a region that refused the later one

**Found by** a model testing the clients and the console, by reading. It was reproduced with mocked responses only.

**Symptom.** An undecided resumption left the record although it could still undo the pause that a third region executed.

**Cause.** `waitForExpiry` removed earlier writes before its region had executed anything. That region's clocks may be fast.

**Fix.** It only marks them. They are removed once that region has executed the write.

**Cost.** After a rejection, another region's undecided write stays listed until a retry reaches that region.

**Test.** The browser test "an earlier write does not expire by the clock of a region that refuses the later one".
