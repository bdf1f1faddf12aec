# fixes21b-1: `add-region` can make a deleted location needed again without a warning (open)

- **Found by** a tester, a model, who checked the fix of [fixes19c-2](fixes19c-2-added-region-revives-location.md). No data was lost.
- **How it shows.** With a disabled archive, or a bucket that answers reads of objects with 503, the command succeeded silently, and the deleted location was named again. A later `enable` then copied nothing for a lost cell, and warned.
- **Cause.** `recordObsoleteArchiveLocations` skips a disabled archive. `openPredecessors` and `markObsoletePredecessors` count a location as needed after an error, and do not return that error.
- **Not tried.** Returning those errors, and recording the obsolete locations in `archive disable`.
- **Test.** `TestRecordingObsoleteLocationsReportsAnUnreadableRecord` is the expected failure.
