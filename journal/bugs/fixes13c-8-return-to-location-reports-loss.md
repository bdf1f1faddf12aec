# fixes13c-8: a return to an earlier location was reported as a loss

- **Found by** a tester, a model, on real processes.
- **How it showed.** `status` named a period that `archive show` rightly did not list.
- **Cause.** The scrub surveys one location, and ignored the records.
- **Fix.** It excludes the last gap before each record's time.
- **Test.** `TestReturnToALocationIsNoLoss`.
- **Cost.** One listing per scrub. A real gap in that period is shown only by `archive show`.
