# A token that was revoked during a handshake failed calls although `GetToken` had a new one

- **Found by** a developer, a model: `TestInvalidatedTokenIsReplacedOrReported` failed in 39 of 450 runs on a loaded machine.
- **Cause.** The Go client ends its waiting calls as `unauthenticated` once a node has rejected a connection and no stream is open. That connection had fetched its token before the revocation.
- **Fix.** With `GetToken`, only the second rejection in a row counts, as for event streams.
- **Test.** The same, which then passed 300 of 300 runs.
- **Cost.** A token that stays invalid is reported 20 ms later.
