# A Go stream ended if its token expired before the first batch

**Found by** a model testing the clients and the console, by reading. It was reproduced with a mock node only.

**Symptom.** An export with `GetToken` returned `unauthenticated`. Event streams share the code.

**Cause.** `followLedger` renewed a token only after a connection had received a batch.

**Fix.** With `GetToken`, only the second consecutive `unauthenticated` before a batch is final.

**Cost.** A stream with an invalid token fails one attempt later.

**Test.** `TestStreamRenewsTokenOnceBeforeFirstBatch`.
