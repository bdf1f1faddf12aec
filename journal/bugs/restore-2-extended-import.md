# restore-2: rows appended to an earlier release's import are paid instead of conflicting

- **Found by** a model testing the fix of operations-2 (`restore-2.py`). Promise OP-17. Nothing is paid twice.
- **Cause.** A release's import left no key after a player's last mint. If the appended rows start a new mint, all earlier mints return their recorded results.
- **No fix is possible.** The world then holds exactly what an interrupted import of the longer file would have left, and that import must continue. Repeating the unchanged file once with the current binary adds the closing keys.
  A model testing that found that a frozen player gets none, because a freeze leaves an import's key unused. Failing there would stop a repetition that succeeds with the earlier release.
  It also found that a frozen player stops an import at a row of quantity 0. That is the rule for every new row, and the error names the line to resume from.
- **Test.** The expected failure `TestRowsAppendedToImportOfEarlierReleaseConflict`.
