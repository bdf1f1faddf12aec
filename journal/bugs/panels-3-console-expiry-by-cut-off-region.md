# panels-3: a third region's fast clocks dropped an undecided repetition

**Found by** a model testing the console, on real processes. A regression of e66e1c4.

**Symptom.** With three regions cut from each other, a delayed repetition of "Enable trading" executed after "Done: Disable trading".

**Cause.** A success removed every earlier write that had expired by its region's clock. That orders the two by timestamp, which has no effect in a region that lacks the success.

**Fix.** A success removes an expired write only if it confirms that write's region. Exempting only the action's own repetitions would have left the same bug for an earlier action's writes.

**Cost.** An undecided write of an unreachable region stays listed until a retry or a later action is confirmed there.

**Test.** The browser tests "an undecided repetition does not expire by the clock of a region that is cut off from it", and the same for "an earlier action".
