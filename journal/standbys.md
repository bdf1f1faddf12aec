# Standbys, and restoring one cell

## Problem

The loss of one cell's disks rolled back every region: a healthy region's acknowledged purchase was gone. The archive lags by a second, and in that second
other cells have applied the lost cell's messages. Restoring it from the archive alone would pay retries twice and duplicate serials.

## Design

Output commit: no cell applies a message or an acknowledgement until the log that created it is stored outside its sender. No kind of message needs a rule of its own.

The plan came from a model with dependency vectors in every entry, standbys that sync to disk and broadcast confirmations, and a logged epoch per cell. Four simplifications replaced those:

| Plan | Built | What that costs |
| --- | --- | --- |
| Each entry records its dependencies, and a standby computes the greatest closed cut | One timestamp. An entry is already later than all that it depends on, so no stored format changes | A message waits for every shard of its region: a round under load, up to 100 ms when idle, and any stall. A dead cell opens its region's gates |
| Standbys broadcast confirmations, and receivers hold messages | Messages travel through the standby, which holds them. A sender opens the gate by sending directly | One hop inside the receiving region. It saves a broadcast per round to every node, and a mark in every segment |
| A standby syncs its log | It keeps entries in memory, and uploads them after 2 s of silence | A restore can be refused if a standby crashes within 2 s of the loss, or during an outage of the archive. In return it needs no second log, recovery or sync, and the restore reads only the archive |
| Every shard logs an epoch for the lost cell | The lost nodes leave the topology, and their standbys and the receivers drop what they sent | Every node that may be a standby must answer the restore |

Holding messages at the sender until one standby answers would be simpler still, but adds a round trip between regions, 80 to 100 ms, to each of a remote buy's two messages.

A restored shard continues at a log index 2^40 higher. Indexes then reload it, because its snapshot is later than all they have, and the archive can ignore what a surviving old node still uploads.
It starts an epoch as after a whole restore, but keeps `RestoredAt`, which drops compare between shards.

The command verifies twice. The first time precedes the fence, so that a refusal leaves the old nodes able to return. Without standbys it succeeds only if the other cells happen to depend on nothing that the archive lacks.

## How far each shard is restored

The first version cut all lost shards of a region at the earliest of their archived ends. When two cells failed 3.5 s apart, that silently discarded 57 of 57 acknowledged mints that the archive had:
the gate had held the later cell's messages, so no survivor depended on them, and the verification passed.

| Option | Why not |
| --- | --- |
| One cut per cell | A shard without a leader still rolls back its cell |
| The exact greatest closed cut | No entry records its dependencies, so each step needs another replay, and under load the steps cascade |
| Each shard's own end; one whose channels are ahead of another's goes back to that one's cut | Chosen at first, with one cut for ends within 200 ms. That refused protected cells, and [the exact cut](cell-restore-cuts.md) has replaced it |

The simulator chooses its cuts with the same functions. One script loses a region's two cells 1.5 or 3.5 s apart, while a drop sells and trades are open.
It requires that exactly the stock sells under distinct serials, and that each trade swaps both offers or neither.

## A move that the loss interrupts

The topology names a shard's destination from the start of its move. A restore of that cell replaced a shard that still ran on its source, and lost its acknowledged writes.
The command now asks the survivors where each shard of the region has its voters, and returns it there. The first fix took any shard without a voter in its own cell for one that had
not arrived, and so restored a shard that awaited its repair from the archive. It now also requires that the archive's last membership has no surviving voter.

A shard that is lost in joint consensus can have had its leader on a surviving node, so removing the lost nodes did not fence its held messages: the restored log's watermark released them, which duplicated gold.
Each held message now names the life of its log.

Joint consensus had two more errors, neither with a loss. With the source lost, the destination's voters counted as an arrival, and the command waited for a leader that could not exist.
With the destination lost under 0.3 s earlier, the source's leader had yet to step down, and the command committed the shard's return to it. It now waits while a leader has no surviving majority,
and restores a shard whose surviving and archived memberships both have lost voters. [A third](bugs/joint-1-joint-consensus-with-larger-cell.md) came from a status that merged the two sets of voters.

## Checks

One simulator seed in 29 injects faults, and then loses a cell or a region once or twice. In half of the losses the old machines keep running and are reconnected, and in 30% the archive is down.
The lost shards' clients get no answer for the last 2 s, so every acknowledged write must survive. The checked history has drops and trades, and some losses interrupt a move.

Two weakened variants are tests, and six are patches in `experiments/defects/standbys`:

| Variant | Seeds of 40 that showed it at first | With the exact cuts and today's faults |
| --- | --- | --- |
| No gate for acknowledgements | 6 | 4 of 40 |
| A watermark of the sender's shard alone | 8 | 2 of 40 |
| A standby drops 20 entries more than are archived | 20 | 18 of 40 |
| No standby within a region | 1 | 3 of 40 |
| A standby forwards a removed node's messages | 2 | 0 of 40 |
| No gate within a region, but its standby | 0 | 3 of 160 |

The entries leave in the same cycle as the messages, so a missing gate shows only if the link to the standby fails first. With the exact cuts and the earlier faults, the second variant passed all 40 seeds.
So some losses now cut one lost machine off from the survivors, or an isolated region's lost cell from its standby, a second earlier.

## Cost, and the default

`bench steady --scale 0.05` on 8 cores, in three alternating runs:

| | Archive only | With standbys |
| --- | --- | --- |
| Remote buys and bids, p99 over the round trip, ms | 65, 77, 64 | 119, 1,049, 143 |
| Deliveries, the same | 16, 24, 17 | 46, 795, 52 |
| CPU per write, µs | 316, 328, 325 | 352, 308, 398 |
| Bytes between regions per write | 118 | 457, 440, 448 |

In the second run the local writes of several regions also took a second, as in a stall of the shared disk; a repetition of its seed gave 122 ms, 47 ms and 371 µs.
So the gate adds about 30 ms per message at the p99, not the 5 ms that the plan estimated for exact dependencies. A message waits for the next entry of its region's slowest shard, and for the frame that carries it.
With nearly four times the bytes between regions, and a stall of any shard delaying its region's remote trade, standbys are off by default.

## Restore time

The first version downloaded all history and wrote it once per replica, which is hours for an old cell. Now the restore replays only the live state. Its first checkpoint inherits the archive's chunks
of history, and the nodes fetch those as they do after damage. The replay is bound by apply, with 79% of its CPU, at 550,000 writes/s for six shards.
An hour of the largest region would take 7 minutes at that rate, so standbys shorten the default checkpoint interval to 15 minutes.
