# A topology command undid completed replacements, and removed the only nodes of a shard

- **Found by** a model testing the operator's tools. A node of another cell was down while all three nodes of a cell were replaced, and was the first to start after a power loss.
  The next topology command published that node's topology as a new version. The shard had no leader, and no command could add its nodes again. Promises BR-9 and OP-5. 7db0073 does not have it.
- **Cause.** [The withdrawal of an interrupted removal](operations-5-interrupted-removal.md) took one answer from the region, of any age, as proof that the recorded version had not taken effect.
- **Fix.** It needs a majority of the removed node's cell, and undoes only one version. Otherwise the command fails. `--accept-data-loss` publishes the recorded version, so that a cell with one survivor can still be recovered.
- **Cost.** After a killed removal, topology commands fail while that cell has no majority.
- **Test.** `TestRemovalThatMayHaveTakenEffectIsNotWithdrawn`.
