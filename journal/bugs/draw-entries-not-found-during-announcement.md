# `list_draw_entries` answered `drop_not_found` to an entrant for one round trip

- **Found by** a model testing drop openings on real processes. Promises BR-12, DR-13.
- **Symptom.** In a region that was 3 s fast and 125 ms away, 9 of 42 reads after the player's own entry were `drop_not_found`.
- **Cause.** After that answer, `readFirstEntryPage` reads the drop. It kept the answer if the creator had announced the drop in between, or if the second read failed.
- **Fix.** It repeats the first read after an announcement, and returns the second's error.
- **Cost.** A third round trip for a read that overlaps the announcement.
- **Test.** `TestEntryPageIsNotReportedMissingAfterConcurrentAnnouncement`.
