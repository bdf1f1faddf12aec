# review4-1, reports5-1, restore4-3: a missing mount left a silent gap in the archive

- **Found by** a tester, a model.
- **How it showed.** After 4 s with an empty mount point, a restore had 15 of 222 gold, while `status` printed a lag of 0.7 s. An emptied bucket or one deleted segment did the same.
- **Cause.** `Put` created the missing directories, and the lag came from the uploader's cursor.
- **Fix.** Only `archive enable` creates the world's directory, so the uploads fail and the replicas keep the entries. Leaders read the archive back, report losses and repair them; see [the design](../archive-health.md). A restore to the default time fails if segments follow a gap.
- **Test.** `TestEmptyMountPointIsNeitherWrittenNorReadAsEmpty`, `TestEveryKindOfLossIsReportedAndRepaired`, `TestRestoreFromAnArchiveWithLostObjects`.
- **Cost.** An emptied directory looks like a missing mount, so it needs `archive enable` again. The design has the requests.
