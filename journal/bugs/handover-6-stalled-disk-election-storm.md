# handover-6: one stalled and two slow disks caused an election storm

**Found by.** A model testing handovers.

**How it showed.** Three processes under write load, with one disk stalled and two at 250 ms per sync, had 24 elections in 30 s, and 110 of 433 writes failed. 7db0073 had no election and no failure.

**Cause.** The fix for core-4 counted a log write against its node only once it had ended. The stalled node kept reporting its last fast write, so the other two
took themselves for congested and stepped down in turn. A matrix of disk states showed three more causes of repeated elections, most of them beside a fast but nearly full disk.

| Cause | Fix |
| --- | --- |
| A stalled write was not counted | The write in progress counts too |
| A slow disk made its node step down, although no better one could lead | Only network delay does that |
| Two equally slow nodes each took the other for better, always so in cluster version 1 | A peer that may be slow is better only if it is clearly faster. Then it also takes over from a stalled leader |
| A slow successor campaigned after the handover's timeout, or again as soon as its vote was synced | The timeout grows with its reported round trip, and the campaign delay restarts after such a sync |

The case now has no election and only `ok`. Eleven other combinations on real processes had at most one election in the same 30 s, which start 15 s after the fault.

**Failed attempt.** The first two fixes alone left up to 496 elections in 30 s in the simulated matrix.

**Cost.** A failed handover to a slow peer can stop a shard's writes for up to 4 s, also if it was optional. No format changes.

**Remaining delay.** When the only quorum syncs in 1 s, the election for the stalled node's shard took 14 to 15 s on real processes, because the campaign delay must first double (core-5). 7db0073 elected nobody in 30 s.

**Tests.** `TestStalledDiskCountsAgainstItsNodeOnly`, and `TestLeadershipSettlesWithEveryCombinationOfDisks`, 22 of whose 100 cases fail without the fix.
