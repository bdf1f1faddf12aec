# receipts-1: the retry of a player token's write conflicted, or executed again

- **Found by** a model testing the fix of [guards-1](guards-1-forged-fingerprint.md), which had introduced it. No release has it.
- **Symptom.** An identical retry of a player token's `create_listing` with a deposit, or of a move of a unique item with attributes, got `key_conflict`. A game server's retry created a second listing.
- **Cause.** The record's digest was computed after the execution, which adds the deposit and the attributes to the command's amounts.
- **Fix.** It is computed before the execution, like the fingerprint.
- **Cost.** A write that is then refused computes a digest too.
- **Tests.** `TestRetryMatchesAPlayerWriteWhoseExecutionChangedItsAmounts`. `TestRandomHistoriesKeepInvariants` now sends and retries writes of player tokens, and fails with the old order.
