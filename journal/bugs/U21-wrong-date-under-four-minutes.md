# U21: a cell follows a wrong date of under 4 minutes

- **Found by** a model that read [the journal of clocks](../clocks.md).
- **Symptom.** A cell most of whose clocks were 3 minutes fast served by them, so its drops opened, and its tokens and trades expired, that much early.
- **Cause.** A cell asked other regions only if its date was over 4 minutes from its log's, and followed a smaller step after a minute.
- **Fix.** From cluster version 5 each node [compares its clock with the other regions](../clocks.md#comparing-with-other-regions): at a start, before it follows a step, and every 4 s.
- **Tests.** `clock_comparison_test.go` of the simulator. On real processes of two regions, the fourth release led the true time by 180 s after a step and after a start, and this version by under 0.5 s.
- **Cost.** A start of a whole cell waits for one round trip, or about 2 s behind a cut. An isolated cell holds a right step until the heal or `clock accept`. The records use the pings' frames.
- **Open.** A wrong step of most regions together, or of a world's only cell, has the same readings as the correction after a suspension of those machines. The fault model has both, a step of any clocks and a pause of all nodes,
  and one needs the step held while the other needs it followed. `TestStepOfEveryClockOfTheWorldIsNotFollowed` is the expected failure. An error of under 1 s is not corrected either, because a comparison across a WAN is uncertain by its round trip.
