# fixes7b-3: a move into a nearly full cell left the player unreadable

- **Found by** a tester, a model, on real processes.
- **Symptom.** `move_player` answered `ok`, and neither ID could be read until the cell had space.
- **Cause.** The cell decides a reservation, but takes no transfers, and the inventory travels as they do. The announcement of version 5 already had a service's move refused, but an operator's could use the disk's reserve.
- **Fix.** An announcement never uses the reserve, so every such move is `overloaded` and the player stays as it was.
- **Test.** `TestMoveIntoACellWithNearlyFullDisksIsRefused`.
- **Cost.** An operator cannot move a player to a new ID in such a cell.
- **Left.** A move still waits for space before version 5, and if the disks fill after its announcement. `TestUnannouncedMoveIntoACellWithNearlyFullDisksLeavesAnIDReadable` is expected to fail.
  Letting the inventory pass a paused lane would use the reserve without a bound, and was not tried.
