# fixes7b-1: `override` and `restore --cell` waited for each other

- **Found by** a tester, a model, on real processes.
- **Symptom.** With one cell lost, and two disks of another cell of that region, each command failed after 60 s and named the other cell.
- **Cause.** Since the fix for core4-6, an override needs a majority of every other cell, which may have later voters. A cell's restore needs a leader of every other shard.
- **Fix.** `override --lost-cell` names the cell that will be restored, and the errors of both commands say so. The command refuses a cell with a node that runs with data, as the restore does. A replica still awaits that cell if it knows a member there, or the shard is moving there.

| Option | Result |
| --- | --- |
| Record each shard's last move in the topology, and skip a cell that it has not been in | Rejected on paper. The survivor and two emptied nodes can all have a topology from before a move, and then cannot tell a lost cell from a partitioned one that runs the shard. No rule on the nodes alone can |
| Let the restore ask a shard without a quorum for its channel positions | Rejected on paper. The override later commits entries that the shard has not applied, which may depend on more |
| Let the restore remove the lost nodes first | Rejected on paper. A restore that then refuses would have changed the world |
| **The operator names the lost cell** | Chosen. It vouches for what the earlier sequence of `replace-node` commands did |

- **Test.** `TestOverrideContinuesBesideALostCell`. The tester's script passes with the flag added to its override: both commands succeed, and all four shards have their balances.
- **Cost.** One flag and one field of `OverrideQuarantineRequest`. An older node ignores the field, and refuses as before.
