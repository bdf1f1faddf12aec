# guards4-2: a revoked token kept all of a node's streams

- **Found by** a tester, a model. One game server's token opened 8,189 idle batch streams, which stayed open after its revocation and locked every other service out.
- **Cause.** A stream noticed a revocation only with its next message, and then only asked the client to close. The pool had no limit for one subject.
- **Fix.** The node checks the tokens of all open calls each second and [ends those of invalid ones](../open-calls.md). Of every shared limit that refuses, one subject gets at most three quarters of what the others leave free.
- **Tests.** `TestRevocationEndsIdleCalls` and `TestLimitsByRole`. `revoked_token_keeps_batch_streams.py` passes: the token gets 6,141 streams, and none stays.
- **Cost.** Services that all use one subject have 6,144 streams on a node instead of 8,192. The pool of ledger exports grew to 22, so that one subject keeps its 16.
