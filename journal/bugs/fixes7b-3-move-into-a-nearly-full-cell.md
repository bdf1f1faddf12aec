# fixes7b-3: a move into a nearly full cell left the player unreadable

- **Found by** a tester, a model, on real processes.
- **Symptom.** `move_player` answered `ok`, and neither ID could be read until the cell had space.
- **Cause.** The cell decides a reservation, but takes no transfers, and the inventory travels as they do. The announcement of version 5 already had a service's move refused, but an operator's could use the disk's reserve.
- **Fix.** An announcement never uses the reserve, so every such move is `overloaded` and the player stays as it was.
- **Test.** `TestMoveIntoACellWithNearlyFullDisksIsRefused`.
- **Cost.** An operator cannot move a player to a new ID in such a cell.

## Moves that have begun

A move still waited for space before version 5, and if the disks filled after its announcement.

- **Fix.** The receiver does not pause the transfer lane of a shard from which a player is arriving. An index of those players is derived from their records, so no format changes and version 4 has the fix too.
- **Bound.** The lane is ordered, so the transfers ahead of the inventory pass too, and the lane pauses again when the move ends. Before version 5 those can be a whole outbox.
  So even such a lane pauses while the leader's disk is critically full, like a repair: an unreadable player is better than a cell that exits.
- **fixes14c-1.** That bound was only the leader's. A tester, a model, left it space and filled both followers with 80 MB of transfers behind one move, which stopped the cell.
  Moves now release at most 1 MiB during one pause of a leader (`TestMoveReleasesABoundedPartOfAPausedLane`). **A move behind more still waits for space:** `TestMoveBehindABacklogIntoACellWithNearlyFullDisksEnds` is the expected failure.
- **Rejected without a build.** Sending the inventory in the market lane changes the lane of a move that spans the finalization, and with it the order. Looking for a move's messages in the waiting batches misses those behind a full window.
- **Test.** `TestUnannouncedMoveIntoACellWithNearlyFullDisksEnds`.
- **fixes16a-1 (open).** Inventories count against that 1 MiB too, so a tester, a model, stranded a player of 1.5 MB and the next one without any transfer. `TestMoveOfAnInventoryBeyondTheAllowanceIntoACellWithNearlyFullDisksEnds` is the expected failure.
- **Tried and undone.** Batches with a part of a move got their own 8 MiB per shard. Another tester then moved 36 players of 1.5 MB into six shards on disks of 256 MiB, and all three nodes exited for lack of space (fixes18c-1).
  A forwarded mailbox still counted as transfers, too (fixes18c-2). A cell that stops is worse than a player who waits.
- **Why the bound is small.** Before version 5 no move is refused. A follower reports only that it has reached its reserve, not its size, and that report's format is released.
  Its free space is also polled only once a second, in which a channel can deliver more than the critical reserve of a small disk.
