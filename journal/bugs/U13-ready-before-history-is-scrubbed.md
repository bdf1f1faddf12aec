# U13: a large store was ready before its history was scrubbed

**Found by** a model reading [K4](K4-ready-before-scrub.md)'s cost. Promise FM-4.

**Symptom.** With a store of over 8 GiB, `status` was `ok` once the live state was verified. That permitted the cell's next bad disk, while damage to this one's history could still be hidden.

**Cause.** One flag answered both whether the node can serve and whether another disk may fail. Waiting for the whole pass takes 4.5 hours for each TiB, which neither a load balancer nor a rolling restart can.

**Fix.** The node reports `history_unverified` until its first whole pass ends, and `status` lists its disk as not ready. `/readyz`, `sunreach restart` and shard moves ignore it, because none of them costs a disk.

**Rejected.** A notice, which leaves the exit status 0: a script that waits for `status` before it replaces the next disk would go on. Waiting only after known damage: the damage in question is hidden.

**Cost.** After a restart of such a node, `status` is `degraded` for the rest of the pass, about 16 s for each GiB beyond the first 8.

**Tests.** `TestUnverifiedHistoryIsAProblemThatDelaysNoRestart` and `TestStoreIsNotTrustedWhileItsScrubFails`. No test has a store of that size. On real nodes built with a burst of 64 KiB, `/readyz` passed 16 s after a restart, and `status` 43 s after it.
