# The continuous archive

## Problem

A backup needed every region, so the loss of one cell also prevented saving the others, and a restore lost everything since the last run.

## Design

Apply is deterministic, so a checkpoint and the log after it give every later state, history included. An entry's timestamp exceeds that of every message in it,
so one timestamp is a consistent cut, and the archive needs no coordination between shards.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Who keeps the log during an outage | The upload counts as a lagging replica, in the leader's `replicatedIndex`. All replicas then keep the entries in their stores, with the existing limit and no new format | A queue in the uploader: it is lost with the leadership. Holding back the shared log: a restart reads all of it into memory |
| Two leaders at once | No lock. A segment's name has its two positions, and a reader skips what overlaps | Conditional writes: not every S3 server has them |
| A shard that has lost entries | A position has the timestamp besides the index. A leader that does not find the archive's last entry in its log waits for a later checkpoint, and starts a chain there. The same handles a gap | Terms: old disks repeat them. Numbered timelines: a deposed leader could start one |
| History | Chunks of append-only ranges are shared while their first and last records are unchanged | Content-defined chunks: they read 2 TB every hour. The nodes' incremental checkpoints: they differ between replicas. Only the log: replay is about 30 times real time, so a month takes a day |
| One object per shard or per node | Per shard, so that one shard can be read alone | Per node: half the requests, but a repair would read every node's objects |
| Library | minio-go with static credentials and a fixed region | The AWS SDK's default configuration asks the instance metadata service |

Permanent keys, item provenance and closed listings are inserted in the middle of their ranges, so each checkpoint uploads them again. That bounds a useful `--checkpoint-interval` from below in an old world.

## Repair

A node cannot tell at its start whether its peers are damaged too.

| Option | Verdict |
| --- | --- |
| Rebuild at the start, before the replica is discarded | One damaged disk would keep the node down for a replay of minutes, where a peer's snapshot takes seconds. An outage of the archive would need a fallback |
| Keep the replica silent until a leader appears | After a restart of the cell, the others' quarantine would wait for the replay |
| Discard it as before, and bring it back from the salvaged log if no leader appears | Chosen. A returning replica is an old disk that has forgotten nothing, which the quarantine already admits. It is installed in a new run, so that peers drop its earlier reports |

The rebuilt state is a snapshot without history, taken as early as the log allows, so that the salvage copy is new enough to supply most history. The archive then acts as one more peer for the rest.

## Cost

| Scenario and archive | CPU per write without it, µs | With it |
| --- | --- | --- |
| `steady --scale 0.05`, 8 cores, rclone | 317, 321, 322 | 316, 328, 325 |
| `launch-day`, 32 cores, a directory on the nodes' disk | 293, 286, 279 | 347, 348, 344 |
| `launch-day`, 8 cores, rclone. The runs are saturated and invalid, and `status` was polled only with the archive | 238, 255, 251 | 257, 287, 287 |
| `launch-day --scale 0.05` with a quarter of the drop, 8 cores, rclone | 313 | 375 |
| `launch-day`, 16 cores, rclone in memory on other cores, after the change below | 256 | 259 |

The totals of a shared machine misled us. In the fourth row, the generator, which has the same work in both runs, also took 11% more, and the two profiles had the same shape:
the upload was 1.0% of the nodes' samples, and the store 7.5% against 7.4%. In the last row the upload was 0.9%, two thirds of it compression.

The upload always lags by more than a replica may, so each checkpoint stored its last second of log and deleted the previous one's. It now does so only once the upload is behind the previous checkpoint.
That gain is below the noise. The same change keeps a stalled upload's entries in memory, without which a restarted standby could not begin again during an outage.

A directory adds 90 syncs a second to the disk that all 15 logs share. In a program with only those writes, alternating every 3 s, the logs' syncs had a p99 of 8.2 ms without them and 9.3 with them,
and a p99.9 of 23 and 36 ms. One run of `launch-day` with a directory was invalid: all logs stalled for up to 1.5 s, on a disk that other work used too.
With the fourth row's load, a directory took 382 µs per write against 352, while the generator took 7% more too. The upload was 1.8% of the profile, and the worst bystander p99 was 131 ms against 95.
So the known issue keeps only the delay.
