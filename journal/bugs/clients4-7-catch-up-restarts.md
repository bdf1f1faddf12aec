# clients4-7: during a cut, a stream never caught up on a reachable player

**Found by.** A tester, a model.

**How it showed.** A catch-up that needs over 16 s before its first entry delivered nothing while another region was cut off.

**Cause.** The clients closed the connection at least every 16 s while any region was missing, and the catch-up began again.

**Fix.** All three keep the connection and probe another node beside it; see [client-failover.md](../client-failover.md).

**Tests.** `TestStreamDeliversWhileEveryNodeMissesARegion`, "a stream keeps its connection while other nodes miss the same regions" and
`StreamLeavesItsNodeOnlyForOneThatServesMore`; `cut_keeps_stream_from_catching_up.py`.

**Cost.** While regions are missing, a second stream is open for 5 s of every 21.
