# A substituting leader answered a waiting call from one disk

**Found by** a tester, a model, by reading. The simulator confirmed it. Promise G1-1.

**Symptom.** One node is demoted, and a purchase waits for another region. The reply's entry reaches only the leader, because the other voter loses its disk. The leader substitutes that voter, and the purchase is answered `ok` while one disk has the entry.

**Cause.** The end of a term returns the calls of unapplied proposals, but a call that waits for a pending key stays with the worker, and any later entry completes it.

**Fix.** While a replica may commit alone, by substitution or as a sole voter, the engine answers its waiting calls with `pending` before each turn. A majority has synced that result. The client's retry waits until the shard serves again.

**Cost.** One comparison for each replica and cycle.

**Test.** `TestWaitingCallIsNotAnsweredFromOneDisk` gets `ok` without the fix.
