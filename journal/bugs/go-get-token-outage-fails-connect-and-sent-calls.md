# An outage of the Go client's GetToken still gave two final errors

- **Found by** a model testing the [previous fix](go-get-token-error-is-final.md).
- **How it showed.** `Connect` failed after 3 ms at the first errors of `GetToken`, whose comment says that it is called again. If the outage outlasted their timeout,
  the writes in flight at the token's expiry ended as `error unauthenticated`, and the others as `refused unavailable`.
- **Cause.** `Connect` fetched the routes once. A call whose retry was never sent kept the answer to its expired token.
- **Fix.** `Connect` repeats the fetch after an error of `GetToken`. A call that waits for a fresh token stores `unavailable` as its result.
- **Cost.** If `GetToken` keeps failing, `Connect` fails only after `Options.Timeout`.
- **Tests.** `TestConnectRetriesGetTokenError`, `TestWriteIsRefusedIfExpiredTokenIsNotRenewed`.
