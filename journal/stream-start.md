# Where an event stream starts

**Problem.** A stream that opened while a shard was silent put the opening node's time into its cursor, and converted it to the shard's clock after the heal. Three rounds of fixes added a measured lag,
recorded clock steps and an entry's age, and three wrong answers remained. Their files show that no record can decide them: the same disks and messages can belong to an entry before the opening or after it.

| Bug | Wrong answer | Now |
| --- | --- | --- |
| [K7](bugs/K7-stream-start-during-a-cut.md) | Skipped events if the remote clock was behind, and corrected before the heal | Nothing is skipped |
| [stream-starts-early](bugs/stream-starts-early.md) | Delivered earlier events as new ones | They are marked |
| [stream-starts-early-during-a-stall](bugs/stream-starts-early-during-a-stall.md) | The same after a stall | Likewise |

**Rule.** A start is a position of the shard's own log. `after_versions` names one exactly. Otherwise a silent shard starts at its watermark in the region's index, and the entries up to its first answer are marked.

## Attempts to break it

| Case | Result |
| --- | --- |
| Consecutive log entries with one timestamp | A shard's timestamp only never decreases, so "after the watermark" could skip. The start includes the watermark's timestamp |
| A resumption between the first answer and the last marked entry | Loses the marks, unless the cursor has their end. It does |
| That cursor on a node of 959f11a | A new format would be rejected. The end is an earlier pair of the same shard, which that parser overwrites. Such a node skips nothing, but marks nothing |
| A cursor of 959f11a | Its time is not the shard's. It lacks the earlier pair, and so keeps its conversion, now with marks |
| A node without an index | It asks an index node for the region's least watermark, with a query that 959f11a answers |
| A watermark read after the reads' timeout of 2 s | Would skip those 2 s if only this node's path is broken. It is read at the opening |
| A batch that ends inside one version | Resuming by version would repeat or skip. The cursor has each started player's next sequence number |
| A node of 959f11a gets `after_versions` over gRPC | It ignores the field and starts now. Batches echo the count, and the Go client leaves a node that does not |

`TestStartsHoldUnderRandomCutsClocksAndResumptions` runs 40 seeded schedules of cuts, clock steps of up to a minute, restarts, new starts and resumptions after any batch, and found no further case.
`TestStreamThatOpensDuringACutSkipsNothingAndMarksEarlierEntries` has the three bugs' schedules. `TestStreamsStartDuringACutBesideAReleasedBinary` exchanges cursors with 959f11a on real processes. `experiments/promise-check` opens streams during its faults.

## Options for `after_versions`

| Option | Why not |
| --- | --- |
| Only a filter on the cursor's position | Skips silently if the player was read before the cursor was taken |
| Rewind the shard's position to the oldest needed entry | One player who is a week behind would make the stream read a week of the whole shard, and delay its other players |
| Keep only a digest of the starts in the cursor | The set could not change while a cut delays one of them |
| **Read each player's own chain, and keep the starts in the cursor until the shard has caught up** | Chosen. It uses only queries that 959f11a's leaders answer. One entry behind 100,000 of other players takes at most 5 reads. The cursor is larger meanwhile, and nodes of 959f11a reject it |

The ledger does not know the versions of pruned entries. So a start before the oldest retained entry is accepted only if the player is still at that version, or that entry has the next one. A lease in between gave a needless `cursor_expired`, never a gap, until it [recorded the preceding version](bugs/defaults-6-needless-cursor-expired.md).
A model that tested the release also got that error when the retained entries filled a page exactly, because the check looked only at the empty page after it. It now looks at the last page that has entries.
