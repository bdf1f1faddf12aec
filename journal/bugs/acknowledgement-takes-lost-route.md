# An acknowledgement took a lost route, which stalled its channel

**Found by.** A model testing cuts between nodes saw one stall with 13 of 27 routes between regions cut. We did not have its set of cuts, and reproduced a stall with random ones in the simulator.

**How it showed.** With 13 chosen cuts in `sunreach dev`, 264 to 576 of 1,296 transfers had not arrived after 20 s, in 4 of 6 runs.

**Cause.** A node that had lost a region sent through a peer. That peer had lost the destination's leader, and sent through another node of its cell.
This second relay returned the acknowledgement directly to the origin, which it could not reach. Without acknowledgements a sender never repeats a lost segment.
A disconnected node keeps its shards only if its peers are no better, so this takes many cuts.

**Fix.** The node at which a segment enters its destination's cell remembers the previous relay, and returns acknowledgements through it.
All transfers then arrived in 6 of 6 runs. Of 120 simulated sets of 13, 17 or 21 cuts, 5 stalled before and none after.

**Cost.** One more hop for such an acknowledgement. No format changes. A released binary as the second relay still has the fault.

**Test.** `TestMessagesTakeAnAlternateRouteAndABypassTogether`.
