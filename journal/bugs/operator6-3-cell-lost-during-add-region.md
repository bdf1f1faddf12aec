# operator6-3: a cell that was lost during `add-region` could not be restored

**Found by** a tester, a model: `restore --cell` waited for the added region's nodes, and `add-region` for the lost shards.

**Cause.** The restore required an answer from every region of the topology.

**Fix.** An added region cannot run before the world directory has its initial catalog. Until then the restore leaves it out, because it depends on nothing. `add-region` completes once the restored nodes run.

**Test.** `TestCellThatIsLostDuringTheAdditionOfARegionIsRestored`.

**Cost.** None.
