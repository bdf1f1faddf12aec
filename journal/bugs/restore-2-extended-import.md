# restore-2: rows appended to an earlier release's import are paid instead of conflicting

- **Found by** a model testing the fix of operations-2 (`restore-2.py`). Promise OP-17. Nothing is paid twice.
- **Cause.** A release's import left no key after a player's last mint. If the appended rows start a new mint, all earlier mints return their recorded results.
- **No fix is possible.** The world then holds exactly what an interrupted import of the longer file would have left, and that import must continue. Repeating the unchanged file once with the current binary adds the closing keys.
- **Test.** The expected failure `TestRowsAppendedToImportOfEarlierReleaseConflict`.
