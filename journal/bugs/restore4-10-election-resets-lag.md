# restore4-10: an election reset the reported lag

- **Found by** a tester, a model.
- **How it showed.** `status` printed a lag of 1 s after 27 s of an outage.
- **Cause.** A leader that could not read the archive counted from the start of its term.
- **Fix.** It counts from the first entry that the replicas have kept for the upload. It reports that after a failure or 2 s, so an ordinary election shows no spike.
- **Test.** `TestLagOutlastsAnElectionDuringAnOutage`, `TestLagGrowsWhileTheArchiveCannotBeRead`.
- **Cost.** It is an estimate: too high while a replica lags too, and too low once the kept entries have exceeded their limit, after about an hour.
