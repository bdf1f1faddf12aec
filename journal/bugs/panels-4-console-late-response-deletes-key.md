# panels-4: a late response deleted a later submission's key

**Found by** a model testing the console, on real processes. Release 7db0073 has it too.

**Symptom.** Two submissions of a drop with the same values, and a repetition of the second, created three drops.

**Cause.** `executeWrite` removed the record of its values, whichever key that had.

**Fix.** It removes the record only if that has its own key.

**Cost.** None.

**Test.** The browser test "a late response keeps the key of a later submission with the same values".
