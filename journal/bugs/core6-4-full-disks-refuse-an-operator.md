# core6-4: a cell with nearly full disks refused some of an operator's commands

- **Found by** a tester, a model, on real processes.
- **Symptom.** `player grant`, `player abandon`, `player cancel-trade` and `receipt reverse` were `overloaded`.
- **Cause.** The leader judged by the operation, because a command did not have its caller's role.
- **Fix.** From version 5 the node marks each write of an operator's token, except bulk work, which could exhaust the reserve.
- **Test.** `TestCellWithNearlyFullDisksServesAnyWriteOfAnOperator`.
