# The archive's health

## Problem

The lag was the uploader's cursor, and nothing read [the archive](archive.md) back. Testers showed a lag of a second while a restore lacked nearly everything: after a missing mount, an emptied bucket, a deleted segment and a damaged manifest.

## Design

A leader runs the restore's own `FindChain` every 30 s, and compares the result with its cursor. If they differ it resumes as a new leader would, so the repair has no logic of its own. A scrub downloads everything slowly.
Both only add to one set of unreadable objects, which `FindChain`, the replay and the sharing of chunks consult.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| What to do with a damaged object | Remember it in memory | Deleting it: a node with a wrong key, or an older binary, would empty the archive. A list in the archive: another object that can be damaged |
| How long replicas keep entries | Until the upload succeeds, as before | Until it is verified: 30 s exceed a checkpoint interval, so every replica would write its whole log to its store a second time. A segment that is lost after its upload therefore leaves a gap up to the next checkpoint, which follows at once |
| A missing mount | Only `enable` creates the world's directory | Leaving it to the verification: that finds the gap only once the entries are gone. A marker file: existing archives have none |
| The scrub's rate | 5 objects and 256 KiB a second per shard, or a round a day | A fixed 4 MiB/s per node: 10 TB of billed downloads a month, also for a small world. Only the last chain: the retention promises more |
| A checkpoint that cannot be read back | The next one waits up to 10 minutes | A retry at once would upload all history again and again with a key that may only write |
| The default time of a restore, before a gap | An error that names the time | Restoring that time: the operator may be able to put the object back |

The rejected options were ruled out by reasoning, not built.

## Results

One cell under load, with a mock bucket, one run:

| Fault | `status` reports it after | The latest write is restorable after |
| --- | --- | --- |
| The bucket is emptied | 19 s | 26 s |
| A segment is deleted | 24 s | 27 s |
| A segment is damaged | 28 s | 31 s |
| A chunk is damaged | At most 34 s | 34 s |

Two runs of 4 minutes had 50 random kills, new disks and moves, some during outages, with a retention of 60 s. No node reported a loss, and `archive show` listed no gap.

## Cost

An idle cell of six shards with a mock bucket, over 2 minutes, one run each:

| Per shard and minute | Before | After |
| --- | --- | --- |
| Uploads | 60 | 60 |
| Listings | 1 | 19 |
| Downloads | 0 | 299 |
| CPU of the whole cell in the 2 minutes | 7.8 s | 9.1 s |

A listing is one request per 1,000 objects, so an old world has more: by arithmetic about 70 a minute for a shard with 30,000 chunks. No request of a client does more work.

## Limits

- In an old world a round takes up to a day, so damage to a recent segment is usually found only after a checkpoint has replaced it. A restore until then fails with the last usable time.
- The loss of a shard's oldest manifest looks like pruning, and only moves the earliest time.
