# U72: on slow disks, a failed handover stops a shard's writes for seconds

- **Found by** a model reading the journal. **Open.** `TestFailedHandoverOnSlowDisksStopsWritesOnlyBriefly` is the expected failure. No document states a limit, so it uses the time of three log writes.
- **Cause.** A leader proposes nothing during a handover, whose timeout grows with the latency, up to 4 s. A shorter one [caused election storms](handover-6-stalled-disk-election-storm.md). No other fix was tried.

The longest gap between two writes of a simulated cell of three:

| Event | Log writes of 0.5 s | Log writes of 1 s |
| --- | --- | --- |
| None | 0.26 s | 0.50 s |
| A handover | 1.3 to 1.5 s | 2.5 to 3.0 s |
| The successor's disk stalls during it | 2.1 s | 3.5 s |
| The leader loses power | 1.5 s | 4.2 s |
