# K26: equal disks filled up without a warning, and then no node could start

- **Found by** a model testing disk faults.
- **Cause.** Nothing measured the free space. A cell's nodes store the same data, so they all exited together, and the retention could not be lowered without a running cell.
- **Fix.** A node reads its free space every second. It has metrics, two alerts and a problem in `status`. Below a reserve of 1 GiB it gives up its shards; if no other node can
  take them, they refuse new writes as `overloaded`, and keep serving reads, recorded results and operators' actions.
- **A second defect**, found by a model testing this fix. With space on one disk of three, that node took the shards and filled the other two. From version 3 a follower reports a nearly
  full disk in its heartbeat response, and a leader refuses writes that need it (`TestLeaderWithSpaceDoesNotFillTheDisksThatItsQuorumNeeds`).
- **Limit.** Messages from other cells were still applied, so the reserve could run out ([U65](U65-transfers-fill-full-disks.md)).
- **Cost.** 1 GiB of each disk is not used for writes. Three new fields in a node's status; no stored format changes.
- **Tests.** `TestCellWithNearlyFullDisksServesOnlyReadsRetriesAndOperators`, `TestNodeWithNearlyFullDiskGivesUpItsShards`, `deploy/alerts_test.yml`.
