# A TypeScript batch waited up to 31 s for a node that was already silent

- **Found by** a model testing this release's fixes. It breaks CL-20, also in 7db0073.
- **How it showed.** Concurrent calls to a paused node were retried after 3 s (writes) or `wait_ms` plus 1 s (watches), not after 1 s.
- **Cause.** A batch's silence timeout started only with its response headers.
- **Fix.** A batch without headers for 1 s times out its attempts. The calls of the same run take 1.0 to 1.1 s. The request stays open, so a late response still counts.
  The timeout grows fourfold with each of a call's timeouts, so that a slow link does not get a copy every second.
- **Cost.** A client with several endpoints sends a batch again if its headers take over 1 s, or `attemptTimeoutMs`. These retries use the retry budget, so only 1,000 calls move at once.
- **Test.** "a batch without response headers is retried after 1 s, then 4 s, and its late response counts", in `sdk/typescript/test/client.test.ts`.
