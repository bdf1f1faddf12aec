# In the Go client, one error of GetToken ended streams and calls

**Found by.** A model testing the clients, by reading; reproduced by the model that fixed it.

**How it showed.** While `Options.GetToken` failed for 1 s, `StreamEvents` on a healthy cell returned `outcome=error code=unauthenticated` at once,
although it should retry for `Options.Timeout`. Against a mock node, so did an export, and a write that needed a new stream.

**Cause.** gRPC reports an error of per-RPC credentials as `Unauthenticated`, which the client took for a node's final denial.

**Fix.** The credentials return `Unavailable`, so the client retries, as the TypeScript client does. The same stream now gets its first batch.

**Cost.** If `GetToken` keeps failing, a call ends at its timeout and not at once. An unsent write is then refused, with the message of `GetToken`.

**Test.** `TestGetTokenErrorIsRetried`. A first version used `testing/synctest`. With `-race` on Go 1.26.8 it crashed in 2 of about 6,000 runs;
the captured crash was a SIGSEGV in the runtime. The test now counts calls and needs no virtual clock.
