# U63: writes timed out when the only follower had a slow disk and a long round trip

**Found by** a model testing combined faults, which suspected a regression.

**How it showed.** One node syncs in 600 ms, the second has 200 ms of delay each way, and the third is killed. Twelve clients write through the first, without retries.
In some runs about half of the writes end `unknown` after 4 s, with no election.

**Cause.** A follower drops appends while its log write is 400 ms old or older (`receiveFromLeader`), so that responses do not accumulate behind a stalled disk.
An acknowledgement leaves when a write ends. If another shard's write starts then, the next append arrives one round trip later, 400 ms into that write, and is dropped.
The shards can stay in such a cycle: in a traced run they took turns over four consecutive writes, and a commit took 2.1 to 2.4 s.
Empty entries fill a leader's three proposals, so every second request also waited 1.9 s for its entry. The sum exceeds the 4 s for which a node waits for a forwarded write.

**It is no regression.** Both releases have the rule. Each run below measures 20 s on real processes, 7 or 30 s after the kill, on a shared machine.

| Build | Runs with about half `unknown` | Runs with any `unknown` from 30 s | Median latency of a run |
| --- | --- | --- | --- |
| 7db0073 | 2 of 24 | 2 of 12 | 1.6 to 4.0 s |
| 45a3a3e | 2 of 24 | 2 of 12 | 1.6 to 4.0 s |
| 45a3a3e, dropping appends only from 4 s | 0 of 36 | 0 of 24 | 1.7 s |

With 64 proposals instead of three, the median was 2.9 s in each of 12 runs, and four of them had a few `unknown` from 20 s.

The elections after the kill do end later than on 7db0073: after 6.7 s against 5.5 s, at the median of 24 runs. From 7 s, 12 of 12 runs had some `unknown`, against 5 of 12.
The campaign delays of [handover-6](handover-6-stalled-disk-election-storm.md) and core-5 are a possible cause, which was not tested.

**Failed attempt.** A threshold of 4 s for every follower failed `TestLeadershipSettlesWithEveryCombinationOfDisks`, with 18 elections in 15 s among two nearly full disks and one with syncs of 1 s.
Presumably that follower then counted as caught up, and was offered leaderships that it could not take.

**Fix.** A follower accepts appends for up to 4 s of a write only while the leader has committed nothing that it has not written, which means that commits wait for it. Otherwise it drops them from 400 ms, as before.

The table's fault was repeated in simulated time, with six shards and 12 seeds. The longest gap between commits was 0.61 s, one sync, in every run, against 1.01 to 1.21 s before. It was not repeated on real processes.

**Cost.** Up to 4 s of appends and responses queue behind a stalled disk that every commit needs, within Raft's 512 KiB in flight for each shard.

`TestShardWithoutRecentEntryShowsNoOutdatedSchedule` required `unavailable` of a read that one seed answers only after the stall. The entry is now applied by then, so the test also accepts the current state, and only after the stall.

**Test.** `TestFollowerAcceptsAppendsDuringASlowWriteOnlyIfCommitsNeedIt`.
