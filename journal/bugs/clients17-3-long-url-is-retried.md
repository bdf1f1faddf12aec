# clients17-3: a read with a long URL was retried until its timeout

- **Found by** a tester, a model.
- **How it showed.** A search whose `name` had 2,500 CJK characters was `invalid_argument` at once in Go, and `unknown` after 10 s in TypeScript and C#.
- **Cause.** The URL exceeded the node's 16 KiB of headers. The HTTP server's status 431 has no outcome, so it counted as unknown.
- **Fix.** A read whose path has over 8,000 characters is sent in a batch, so it gets the same answer as in Go. Where that is impossible, as with a player token or for an export, the statuses 414 and 431 are `invalid_argument`.
- **Tests.** "a read with a long URL is sent in a batch, or else is invalid at once", `ReadWithALongUrlIsSentInABatchOrIsInvalidAtOnce`.
- **Cost.** In C#, such a read waits for the send window of 1 ms.
