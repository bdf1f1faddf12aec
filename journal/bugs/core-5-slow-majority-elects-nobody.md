# core-5: a majority with syncs of 1.5 s never elected a leader

**Found by.** A model testing replication.

**How it showed.** The shards had no leader for 60 s (`core-5.py`).

**Cause.** The delay between campaigns stopped growing below the two syncs that a vote takes.

**Fix.** It doubles up to 25 s with the votes that the replica itself has cast since it knew a leader. Raising the limit for every term would delay a replica that has only heard of a much later one.

**Cost.** After more than four failed elections the next one starts later.

**Tests.** `TestMajorityWithVerySlowDisksElectsALeader`.
