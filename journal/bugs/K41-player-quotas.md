# K41: a player token could fill a node's disk and memory

**Found by** a model reading the journal and the list of faults. The tests below reproduce it: without the fix, every write beyond each limit is recorded.

**Symptom.** Within its rate limit a token could open empty trades and listings without a deposit, name 256 amounts in each write, move unique items, whose provenance is never pruned, and use keys that never expire.

**Cause.** Only the rate of requests had a limit, not what they leave behind.

**Fix.** From version 3, three quotas count a player's open objects, and leaky buckets count records per day. A write beyond one is refused, because a rejection would itself be stored.
A bucket is one timestamp, in a row that exists only until it has drained. It is keyed by account, because a token's player need not exist for its rejections to be stored.

- Only player tokens have quotas. A service can mint anyway.
- A frozen player's permanent keys have a bucket of their own, of 20 a day, so a freeze ends the growth and does not throttle the player afterwards.
- Another spelling of a recorded key stores an alias, so it has twice the quota: a retry must not be refused.
- The limits are constants. Settings in the catalog would have changed its format, and nothing needs them to close the hole.

**What remains.** Permanent records still grow, by at most 20,000 a day for one player. Letting them expire would break the promises on keys and provenance.

**Cost.** A row and a timer for each player whose token has written recently, a new record type, and the new code `quota_exceeded`.

**Tests.** `TestPlayerTokenIsRefusedBeyondEachQuota`, `TestFrozenPlayerTokenAddsFewPermanentKeys`, `TestQuotasStartWithVersion3AndSpareARetryInAnotherSpelling`.
