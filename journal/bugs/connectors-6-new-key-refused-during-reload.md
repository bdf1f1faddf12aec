# connectors-6: concurrent requests with a new key got `unauthenticated`

**Found by** a model testing the clients and the console, on real processes. Release 7db0073 has it too.

**Symptom.** Just after `token rotate`, some of 30 concurrent requests with a new token failed.

**Cause.** A rate limiter admitted one early reload per 100 ms. The other requests read the old key ring.

**Fix.** A token with an unknown key compares the file's identity, size and modification time with those of the last reload. If they differ, it waits for one shared reload.

**Cost.** One `stat` for each token with an unknown key. An unchanged file is no longer read for them.

**Test.** `TestNewKeyIsAcceptedByConcurrentCallsAfterUnknownKey`.
