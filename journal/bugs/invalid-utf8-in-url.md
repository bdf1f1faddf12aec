# Invalid UTF-8 in a URL was an internal error

**Found by.** A model testing the clients.

**How it showed.** `/v1/listings?name=%ff` got 500 `internal` with a player or read-only token.

**Cause.** Those roles' requests are encoded to check their size, and the encoder's error had no code.

**Fix.** It is `invalid_argument`.

**Cost.** None.

**Test.** `TestInvalidUTF8InAURLIsTheCallersError`.
