# panels-5: a double click on Retry executed another row

**Found by** a model testing the console, on real processes. Release 7db0073 has it too.

**Symptom.** A double click on the Retry of "Disable transfers" also created the drop in the next row.

**Cause.** The first click moves or removes its row, and Retry asks for no confirmation.

**Fix.** Retry ignores every click of a sequence but the first. A stable order would not suffice, because a fast result removes the row.

**Cost.** Retrying two rows without moving the pointer needs a pause longer than the double-click interval.

**Test.** The browser test "the second click of a double click retries no write".
