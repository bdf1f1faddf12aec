# fixes13c-7: a restore did not repeat a predecessor's failed request

- **Found by** a tester, a model, on real processes.
- **How it showed.** Status 503 for 3 s made it fail after 1 s.
- **Cause.** The first listings used a store without retries.
- **Fix.** They are repeated for 10 s, or for a minute if a shard has no checkpoint at the current location.
- **Test.** `TestRequestToAPredecessorIsRepeated`.
- **Cost.** A predecessor that refuses connections delays a restore that long.
