# K54: resumed event streams and a surge of logins stall others

**Found by** a model testing the first release under load: stalls of 0.3 to 3.5 s. Both reads have become cheaper since (69ebea1, d542ed8), and the stalls were not measured again.

**Cause.** Each resumed stream caught up by itself, which is [fixed](K37-event-stream-capacity.md). A login's ledger page costs about 2.4 ms of CPU once it is in the store.

**Not fixed.** A cache of ledger pages is speed work. No event is skipped, and a read that waits 1 s for the disk is refused as `overloaded`.

**Tests.** The logins' stall is a shortage of real CPU time, so it has no deterministic test;
`launch-day` with a higher `background.reads.login` offers that load.

**Logins** are fixed by [the scheduler](../fair-scheduling.md), whose class for scans bounds a flow's running pages of the ledger. The `logins` of `noisy-neighbor` measure it.
