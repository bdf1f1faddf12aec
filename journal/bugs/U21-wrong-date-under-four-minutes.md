# U21: a cell follows a wrong date of under 4 minutes

- **Found by** a model that read [the journal of clocks](../clocks.md).
- **Symptom.** A cell most of whose clocks were 3 minutes fast served by them, so its drops opened, and its tokens and trades expired, that much early.
- **Cause.** A cell asked other regions only if its date was over 4 minutes from its log's, and followed a smaller step after a minute.
- **Partial fix.** From cluster version 5 a node [holds a step](../clocks.md#comparing-with-other-regions) that most regions do not confirm. `clock_comparison_test.go` of the simulator tests it.
- **Cost.** A cell that is cut off from half of the regions, or whose only other region is wrong, holds a right step until that ends or `clock accept`. The records use the pings' frames.
- **Built and undone.** Correcting a start or a slew by other regions [moved right cells to a wrong time](fixes13a-1-restarted-nodes-adopt-a-wrong-time.md). So those are followed: `TestCellDoesNotStartWithADateThatIsMinutesFast` is the expected failure.
- **Open.** A wrong step of most regions together, or of a world's only cell, has the same readings as the correction after a suspension of those machines. The fault model has both, a step of any clocks and a pause of all nodes,
  and one needs the step held while the other needs it followed. `TestStepOfEveryClockOfTheWorldIsNotFollowed` is the expected failure. A step of under 1 s is followed too, because a comparison across a WAN is uncertain by its round trip.
