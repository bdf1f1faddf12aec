# A topology command undid completed replacements, and removed the only nodes of a shard

- **Found by** a model testing the operator's tools. A node of another cell was down while all three nodes of a cell were replaced, and was the first to start after a power loss.
  The next topology command published that node's topology as a new version. The shard had no leader, and no command could add its nodes again. Promises BR-9 and OP-5. 7db0073 does not have it.
- **Cause.** [The withdrawal of an interrupted removal](operations-5-interrupted-removal.md) took one answer from the region, of any age, as proof that the recorded version had not taken effect.
- **Failed attempts.** A majority of the cell alone is no proof. A model testing that formed one from the removed node and a node with a new disk.
  And `--accept-data-loss`, which then published any recorded version, removed a cell's only survivor.
  Withdrawing whenever the removed node answers was wrong too: another model killed the command after its publication, and the withdrawal removed a successor with the only current disk.
  A third did so with a successor that answered late, and with an old disk in the majority. All used the 5 s in which the command waited for a hung node before it recorded the publication.
- **Fix.** The world directory records each publication in `published-version` at the first acceptance. That version is never withdrawn, nor one whose successor has data. Another needs a majority of the cell's nodes that have data, and only one version is undone.
  Without that majority, `--accept-data-loss` removes a silent node, the replaced one or its successor, only if it names that node. A withdrawal is also sent to the node that it keeps. `client.toml` keeps a removed node's address until the publication.
- **Cost.** One file. After a killed removal, other topology commands fail while that cell has no majority. A change by a released binary, or by a command that is killed within that one write, has no record until the next command.
  A command that has withdrawn the successor it names succeeds, and its repetition fails with "does not exist".
- **Tests.** `TestRemovalThatMayHaveTakenEffectIsNotWithdrawn`, `TestPublishedRemovalIsNeverWithdrawn`, `TestPublicationIsReportedWhileANodeHangs`, `TestSuccessorThatAnswersLateWithDataIsNotWithdrawn`,
  `TestNodeWithoutDataIsNoEvidenceOfAnUnpublishedRemoval` and `TestUnpublishedRemovalOfTheOnlySurvivorIsWithdrawn`.
