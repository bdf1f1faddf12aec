# A listing's expiry had the `service` of an unrelated write

- **Found by** a model testing idempotency keys, by reading.
- **Symptom.** While timers were behind, a `cancel_listing` got `listing_closed`, and the ledger named its caller for the listing's expiry. A bid could do the same to the seller's entries.
- **Cause.** A write that reaches a due listing does the timer's work, and did it under its own caller.
- **Fix.** From version 3 that work has no caller, as `LedgerEntry.service` says of a timer.
- **Cost.** None.
- **Test.** `TestExpiryIsNotAttributedToTheWriteThatFindsItDue`.
