# fixes14a-4: retries for a crashed cell saturate a TypeScript process (open)

- **Found by** a tester, a model.
- **How it shows.** With 2,000 writes/s for a killed cell, the same client's writes for a running cell have a p99 of 9.2 to 9.5 s, and 474 ms at 1,000. At 2,000, C# has 537 ms and Go 18 ms. The fourth release's client has it too.
- **Cause, by reading.** A retry after `unavailable` needs no token of the retry budget. So 20,000 waiting calls make 20,000 attempts a second.
- **Options.** None was built, for lack of time. A budget for these retries would also slow the recovery from every failover, unless a success for the shard releases them, and the client does not know a call's shard.
- **Test.** "the retries for a crashed cell have a bounded rate" in the TypeScript client is marked `todo`: 2,000 calls made 5,663 to 10,765 attempts in 2 s.
