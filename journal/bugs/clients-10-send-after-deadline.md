# clients-10, tools-8: both clients sent writes after their deadline

**Found by.** A model testing the clients.

**How it showed.** Go: 79 of 200 writes left over 100 ms late with a send window of 250 ms. TypeScript: a batched write executed a second after its
call had ended, behind a slow token function.

**Cause.** Each encoded its batch before the wait, and did not look at it again.

**Fix.** Both drop the requests of ended or cancelled calls just before sending. The Go client decodes a batch for that only if a deadline has passed
or a call was cancelled. It also reported `unauthenticated` when a stream's token expired less than 10 ms before a call's deadline, although
`GetToken` had a fresh one; that is a refusal.

**Cost.** One more lock per batch in Go.

**Tests.** `TestRequestThatEndsInTheSendWindowIsNotSent`, `TestExpiredStreamTokenIsNoErrorWithGetToken`, "a batch leaves out the writes that ended
during the wait for a token"; `go_send_after_deadline.mjs`, `tools-8.mjs`.
