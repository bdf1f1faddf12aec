# economy-2: a fenced server's `abandon_key` consumed the key

**Found by** a model testing the economy's rules, with `stale_lease_abandons_key.py`.

**Symptom.** After a handover, the previous server's `abandon_key` with its stale epoch was recorded, so the new holder's grant got `key_abandoned`. Its `acquire_lease` with that epoch succeeded too.

**Cause.** One flag of the descriptor exempted an operation from both the freeze and the lease.

**Fix.** From version 3 only operator actions ignore the lease. A server that takes a player back sends `acquire_lease` with epoch 0.

**Cost.** None. **Test.** `TestStaleLeaseFencesAbandonKeyAndAcquireLease`.
