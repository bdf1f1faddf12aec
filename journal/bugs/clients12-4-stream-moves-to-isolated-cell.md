# clients12-4: an event stream kept moving to the isolated cell

- **Found by** a tester, a model.
- **How it showed.** During a cut between cells, events of the connected cells were up to 14 s late, in all three clients.
- **Cause.** A probed node was better if it had entries of any shard that the connection lacked, which holds on both sides of a cut.
- **Fix.** It must have entries of more shards than the connection has had within 30 s, and miss no more regions. With that alone, one stream of six stayed in the isolated cell for 59 s.
  A random probe hits the same cell in a quarter of the cases, which is the probable cause, so the probes now start halfway through the list of nodes.
- **Tests.** `TestStreamStaysOnTheSideOfACutWithMoreShards`, "a stream stays on the side of a cut with more shards", and `StreamLeavesItsNodeOnlyForOneThatServesMore`.
- **Cost.** A connection that delivers anything moves 5 s after a probe starts, instead of 1.5 s.
- **Still open.** A stream has one connection, so the other side's events wait for the end of the cut. With as many active shards on both, it can stay in the isolated cell. `TestStreamDeliversBothSidesOfACut` is the expected failure.
