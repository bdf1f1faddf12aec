# fixes9a-1: an operator's discard of version 2 revealed that operator's reasons

- **Found by** a tester, a model. After an upgrade, one player read a ledger with such a discard. Another player's token then read the same operator's old reason.
- **Cause.** Version 2's trail has no discards, so the node took the subject for a game server's, and cached that.
- **Fix.** A discard has a fixed reason, like a deposit's sink, and decides nothing about its subject. An operator's entry of version 1 still can, which is part of [defaults-5](defaults-5-old-operator-reason.md).
- **Test.** The event stream of `redaction_test.go` has a discard, for which the trail must not be asked.
