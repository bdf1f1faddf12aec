# fixes14a-1: a job at a steady rate lost a third of its calls

- **Found by** a tester, a model, that checked [the narrower default timeout](../default-timeout.md).
- **How it showed.** A Go loop submitted 200,000 mints at 13,000 a second to a cell that served half of that. 74,220 failed, although successes were at most 193 ms apart. The fourth release completed all.
  A closed loop with 100,000 in flight lost 10,408 of 300,000 in one run of two.
- **Cause.** After a second the job's rate was the usual one, so its burst ended, and an overflow of the client's limits only continued a burst.
- **Fix.** At first an overflow made a job again, except in an outage. That [still lost calls](fixes16a-2-steady-job-beside-an-outage.md), so now [one rule](../default-timeout.md) covers every job.
- **Test.** `TestCallsOfAJobAtASteadyRateSucceedWithDefaultOptions`.
- **Cost.** A steady overload cannot be told from such a job, and the job wins ([studio-2](studio-2-U80-default-timeout.md)).
