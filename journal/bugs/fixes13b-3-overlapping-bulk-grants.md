# fixes13b-3: overlapping runs of `bulk grant` both reported a player as `done`

- **Found by** a tester, a model: 8,069 and 9,766 `done` for 10,000 players, each of whom was paid once.
- **Cause.** A run read the key's status before its write, and the other run executed the key in between.
- **Fix.** A grant has its run's `run_id`, as an import's mint does, and is `done_earlier` if the response has another. That needs cluster version 5.
- **Test.** `TestOnlyOneOfOverlappingGrantsReportsDone`.
- **Still open.** A claw-back and a freeze have no `run_id`, so overlapping runs of those can both say `done`. Each takes effect once. `TestOnlyOneOfOverlappingClawBacksReportsDone` is the expected failure.
