# fixes14a-1: a job at a steady rate lost a third of its calls

- **Found by** a tester, a model, that checked [the narrower default timeout](../default-timeout.md).
- **How it showed.** A Go loop submitted 200,000 mints at 13,000 a second to a cell that served half of that. 74,220 failed, although successes were at most 193 ms apart. The fourth release completed all.
  A closed loop with 100,000 in flight lost 10,408 of 300,000 in one run of two.
- **Cause.** After a second the job's rate was the usual one, so its burst ended, and an overflow of the client's limits only continued a burst.
- **Fix.** In all three clients an overflow makes a job of the outstanding calls again, and the job lasts while its rate does. An overflow in an outage does not count, and a call that is refused as `unavailable` still gets no extension.
- **Tests.** `TestCallsOfAJobAtASteadyRateSucceedWithDefaultOptions`, `TestOverflowMakesAJobExceptInAnOutage`, `TestJobLastsFromAnOverflowUntilItsRateFalls`, and the counterparts of the last two in TypeScript and C#.
- **Cost.** A steady overload beyond a client's limits cannot be told from such a job, and the job wins. So its calls can outlast 10 s again ([studio-2](studio-2-U80-default-timeout.md)), as can a refused call from before a rush that exceeds the limits.
