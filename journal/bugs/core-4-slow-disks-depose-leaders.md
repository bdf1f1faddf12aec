# core-4: equally slow disks caused an election storm

**Found by.** A model testing replication.

**How it showed.** With every sync at 300 ms there were 9 to 25 elections in 30 s, and 4 to 19% of the writes failed (`core-4.py`). With two slow disks the healthy node was named slow.

**Cause.** Acknowledgements were dated before the sync. Only leaders receive them, so every follower's disk counted against its leader's paths.

**Fix.** A frame carries at most 50 ms of its log write. The rest counts against the node that has the disk, in its own round trip and stalls. A node whose last write was slow accepts no handover.
Adding the stalls to the node's paths made `status` report packet loss, so they have a sum of their own. The script ends with no election and only `ok`.

**Cost.** None. A released binary still dates its frames early.

**Tests.** `TestEquallySlowDisksChangeNoLeader`, `TestSlowDisksTransferLeadershipToTheFastOnesOnce`.
