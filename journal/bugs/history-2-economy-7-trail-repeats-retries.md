# history-2, economy-7: each retry of a blocked grant added a trail record

**Found by** a model checking histories (`history-2-trail-retry.py`) and a model testing the economy's rules (`trail_repeats_receipt.py`).

**Symptom.** Twenty attempts of one mint for a frozen player left twenty permanent records. An operator's write that got `key_conflict` left none.

**Cause.** An attempt with the outcome `error` records no key, so nothing recognized its retry. A conflict was answered without a log entry.

**Fix.** From version 3 the first failed attempt also records an ID that is derived from the key and the payload, and later ones find it. The first conflict goes through the log.
A grant that later executes has a second record, with that outcome. A set in memory was rejected, because it would grow with the keys.

**Cost.** One more disk lookup for an operator's write with an opaque key, and one key record for each distinct failed attempt.

**Test.** `TestTrailHasTheRetriesOfAFailedAttemptOnce`.
