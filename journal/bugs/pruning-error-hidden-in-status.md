# `status` hid an error of the pruning

- **Found by** a tester, a model, by reading the code.
- **How it showed.** It printed the last error of an archive only beside a lag, so a bucket that refused deletions grew unnoticed.
- **Cause.** The status had one error for all of the tasks, which nothing cleared.
- **Fix.** The result of the last pruning is a field of its own, and a notice.
- **Test.** `TestPruningErrorIsReportedUntilAPruningSucceeds`, `TestPruningErrorIsANoticeDespiteALowLag`.
- **Cost.** One field, `ArchiveStatus.pruning_error`.
