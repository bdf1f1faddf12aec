# A node that started with a slow clock recorded its cell's downtime as a step

- **Found by** a model testing the fix of [K7](K7-stream-start-during-a-cut.md), which caused it. A stream that opened during the downtime delivered events from before it.
- **Cause.** The node measured steps from its first cycle, so its change from its own clock to the cell's time was one.
- **Fix.** It measures them once it has a majority's time and has checked the date. Waiting for the clocks to agree was too strict: a model testing that saw a cell with three different clocks record no step.
- **Cost.** None.
- **Tests.** `TestNodeThatStartsWithSlowClockRecordsNoClockStep` and `TestCellWhoseClocksDisagreeRecordsTheirCorrection`.
