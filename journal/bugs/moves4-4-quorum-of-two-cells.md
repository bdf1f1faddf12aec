# moves4-4: during a move, one disk of each cell was a quorum

- **Found by** a tester, a model.
- **How it showed.** With the voters {A, B, D}, an old disk in each cell rolled back an acknowledged mint.
- **Cause.** A learner of the destination filled the vacancy of a demoted source voter.
- **Fix.** Only a node of the voters' cell fills a vacancy. See [the design](../deleted-replicas.md).
- **Tests.** `TestVacancyIsNotFilledFromAnotherCell` failed before. `TestOneOldDiskInEachCellOfAMove` checks the joint consensus.
- **Cost.** With a demoted source node, a moving shard has two voters, like the other shards of its cell.
