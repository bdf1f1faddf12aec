# One transfer protocol, and the split of `replication`

## The problem

Snapshots, the log archive and history each had their own loop, with three timers, three kinds of flow control and three ways to detect a loss. Six fields of Raft's
heartbeats carried unrelated meanings. All of it was methods of `replication.group`, which had 43 fields and 156 methods.

## The protocol

| Option | Result |
| --- | --- |
| The receiver pulls by key or index | Not built: it cannot name the second chunk before it has the first, so a window needs the sender's state anyway |
| The sender pushes numbered chunks, as it did for snapshots | Chosen. Version 3's snapshot frames are then only another encoding of the same loop. History adds one request that opens a transfer |
| Salvage and verification as transfers too | Not built: they decide after each answer, so they stay single requests |

A node reads the frames of both versions, and a transfer keeps its encoding, so nothing restarts at the finalization (`TestTransferContinuesAcrossTheFinalization`).
`replicaStatus` carries its heartbeat instead of following it: a node that has not yet heard of the finalization would read a bare heartbeat as a status of zeros.

What failed or was wrong at first:

- **Archived log under 2% loss** did not catch up within the test's 30 s, because each lost chunk cost a timeout that doubles. A receiver now reports a gap that has lasted a tick.
  Counting duplicate acknowledgements was not built: on a slow link a needless repetition causes them too.
- **A silent source of history** held its replica for the transfer's 5 s, where the old loop changed peers after 0.5 s. The copy has that shorter timeout again.
- **Raft ignores all of an append that starts before its commit index.** A status is up to a heartbeat old, so the first chunk can do that, and its rejection would have cost a snapshot and all history.
  The sink skips what is committed. This was found on paper.
- **A replica that suspected its leader of a stall dropped an archived chunk**, and reported that as a rejection, which cost it a snapshot. It now holds the chunk. This was looked for because
  a node on starved machines had copied history after 10.5 minutes down, well within the archive's limit; that run's logs are lost, so its cause is unproven.
- **Long transfers were slower than single requests**, probably because both came from one peer, which has one budget. The next shard is now one whose peer is idle.

| A wiped node of three is ready: 6 shards, 480 MiB of history, no load | Version 3 | Version 4 |
| --- | --- | --- |
| Without that preference | 4.4, 4.5 and 4.8 s | 5.7, 4.9 and 6.1 s |
| With it, in both versions | 5.4, 5.2 and 6.0 s | 4.3, 5.2 and 5.2 s |

The runs alternated, with one binary, over loopback, at a load average of 20 to 60 on 32 cores. Two peers' budgets allow 3 s. The archive and large snapshots were not timed.

## The split

`group` has 21 fields and 47 methods. `catchup` and `repair` know it only through small interfaces, and have tests without Raft. Inside `replication`, each of `election`, `quarantine`,
`reportCollector`, `applier`, `checkpointer`, `leadership`, `follower`, `catchUp`, `leadershipTransfer` and `membershipReconciler` owns its fields, but keeps a pointer to its group:
they all read Raft's term, log and configuration, and interfaces for those would only repeat the group.
