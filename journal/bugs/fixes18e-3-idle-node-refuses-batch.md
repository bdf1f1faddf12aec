# fixes18e-3: an idle node refused the rest of a batch of searches

**Found by** a tester, a model.

**How it showed.** Of a batch of 10 narrow property searches and 200 plain ones, an idle node refused 206 or 207, at each repetition.

**Cause.** The fix of limits17-2 refused the rest of a batch that had computed for 500 ms more than 16 times its charges, even if nobody waited.

**Fix.** That refusal is removed. Turns of 10 ms and the extra slot of fixes18e-2 protect the other subjects: limits17-2's script had no refusal in 720 searches without it.

**Test.** `TestSlowSearchesLeaveTheirSlotAndAreAllAnswered`. The script's 840 searches are all answered.

**Cost.** An undercharged batch computes until it ends or is cancelled, in turns with the others.
