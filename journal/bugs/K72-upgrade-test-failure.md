# K72: `TestUpgradeRollBackAndFinalize` failed once in CI

- **Found by** CI, on the unreleased work that is now [`experiments/shard-workers`](../../experiments/shard-workers/README.md): "4 get_inventory requests ended as unknown", in a second with 1.5 s of latency from CPU steal.
- **Cause.** It was a defect of that work, not of the test. Its client asked for inventories packed by asset ID. An old node passed the unknown request field on to a
  new leader, and the packed answer back without the assets' names, so the client could not decode it. A normal attempt was then retried on another node. But the late answer
  to a timed-out attempt completed the call with no retry. That needs mixed binaries and a stall, which is why an idle machine passed.
- **How it was shown.** With a log line at the decoding error, 7 runs under the race detector, 6 of them on one core, had 235 such errors. None was in a timed-out call, and all 7 passed.
  With `attempt_timeout = "1ms"`, 1 of 4 runs failed as in CI, and each of its 4 unknown reads had that decoding error.
- **Fix.** Main [packs inventories](../encoded-responses.md) only from cluster version 4, and a request carries all that its response needs. The test is unchanged, and runs from each release.
- **Cost.** None.
