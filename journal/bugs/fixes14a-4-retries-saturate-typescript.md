# fixes14a-4: retries for a crashed cell saturated a TypeScript process

- **Found by** a tester, a model.
- **How it showed.** With 2,000 writes/s for a killed cell, the same client's writes for a running cell had a p99 of 9.2 to 9.5 s. The fourth release's client has it too.
- **Causes.** In all three clients, a retry after `unavailable` or `region_unreachable` needed no token, so 20,000 waiting calls tried to make 20,000 attempts a second.
  In TypeScript and C#, those calls also counted as running. They filled the limit of 8,192, and other calls then waited in the backlog for up to 4 s.
- **Fix.** Retries within a budget are probes for all such calls, and the others are skipped until one is served. A call's last retry is never skipped, so one that succeeded before still does. A waiting call that is not bulk work does not count as running.
  The refusals of a failover, which have a shorter delay, are not limited.

| Client, at a load average of about 90 | Attempts for 31,500 calls | p99 for the running cell |
| --- | --- | --- |
| TypeScript before | 183,587, limited by its processor | 9.1 s |
| With the budget alone | 72,958 | 0.3 to 3.3 s in nine runs |
| With both changes | | 0.54 and 0.57 s, and 0.08 s in a later run |
| C# before, and after | | 0.44 and 0.32 s, with 44 and 32 s of CPU time |

- **Recovery.** With 1,620 calls waiting per client, the last succeeded 1.34 to 1.37 s after the restart began, with and without the fix.
- **Not built.** A limit per shard would be exact, but the HTTP clients know no shards, and the refusal names none. Doubling the delay would delay every recovery.
- **Tests.** `TestRetriesInAnOutageAreBoundedAndResumeAtItsEnd`, `outage.test.ts`, `OutageTests.cs`.
- **Cost.** None while a class's retries stay within 1,000 plus 100 a second. Beyond that, a retry that is due between a recovery and the first served probe waits for its next turn.
  If one cell recovers while another stays down, and it has under about 1% of the waiting calls, those can wait for their last retry.
