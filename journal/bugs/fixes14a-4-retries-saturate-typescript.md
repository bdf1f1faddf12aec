# fixes14a-4: retries for a crashed cell saturate a TypeScript process (open)

- **Found by** a tester, a model.
- **How it showed.** With 2,000 writes/s for a killed cell, the same client's writes for a running cell had a p99 of 9.2 to 9.5 s. The fourth release's client has it too.
- **Causes.** In all three clients, a retry after `unavailable` or `region_unreachable` needs no token, so 20,000 waiting calls try to make 20,000 attempts a second.
  In TypeScript and C#, those calls also counted as running. They filled the limit of 8,192, and other calls then waited in the backlog for up to 4 s.
- **Partial fix.** A waiting call that is not bulk work does not count as running.
- **Tried and reverted.** Retries within a budget were probes for all such calls, and the others were skipped until one was served, except a call's last.
  Calls for a recovered cell or region then lost their retries to those for another: see [fixes18d-1](fixes18d-1-skipped-retries-fail-calls.md).

| Client, at a load average of about 90 | Attempts for 31,500 calls | p99 for the running cell |
| --- | --- | --- |
| TypeScript before | 183,587, limited by its processor | 9.1 s |
| With the budget alone | 72,958 | 0.3 to 3.3 s in nine runs |
| With both changes | | 0.54 and 0.57 s, and 0.08 s in a later run |
| C# before, and with both changes | | 0.44 and 0.32 s, with 44 and 32 s of CPU time |
| TypeScript with the partial fix alone, at a load average of 23 to 55 | | 0.23, 0.43, 1.4, 1.8 and 2.2 s |

- **Not built.** A limit per shard would be exact, but the HTTP clients know no shards, and the refusal names none. Doubling the delay would delay every recovery.
- **Tests.** `TestRetriesForACrashedCellHaveABoundedRate` is the expected failure. `outage.test.ts` and `OutageTests.cs` cover the partial fix.
- **Cost.** None measured.
