# K1: a cell could not continue from its one intact disk

**Found by.** A model reading the journal and the list of faults.

**How it showed.** With two of three disks empty, or their nodes removed, the shards had no leader for good. `override` printed "released" and changed nothing.

**Cause.** Only a quorum could change the membership, and the node confirmed an override whatever it had done.

**Fix.** `override` commits the survivor's log and a membership without the lost voters. It needs proof that they are lost: an empty replica in their place, or their
removal, which `replace-node --accept-data-loss` does for a silent machine. So it cannot split a shard whose voters are only cut off. It is refused on a replica whose log
is shorter than another survivor's. A sole voter serves nothing, so no acknowledged write has one copy. The command reports the change that it sees in the replica's status,
and fails if there was none for a leaderless replica.

**Cost.** No format changes: the entries are ordinary membership changes. The surviving node needs this binary.

**Tests.** `TestOverrideContinuesCellFromItsOneIntactDisk` on real processes; `TestOverrideContinuesFromOneIntactDisk`, `TestOverrideContinuesAtEachStepOfAMove` and the
others of `lost_quorum_test.go`.

If two disks fail at one instant, entries that only they had exist nowhere. If another shard has seen one, value has moved that the survivor never debited,
and the shard halts as on old disks.
