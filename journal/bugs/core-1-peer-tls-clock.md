# core-1: one wrong clock cut its node off through TLS

- **Found by** a model testing clocks on real processes (`core-1.py`). Promises FM-5, RP-4.
- **Symptom.** One clock stepped back to before the certificates' start. Every new connection of that node failed, and routine restarts of the other two stopped the cell.
- **Cause.** Peer certificates were verified by the raw wall clock.
- **Fix.** They are verified as of the end of the node's own certificate, which all certificates of a world share with its authority. The signature and the
  name are checked as before, and the topology still revokes a node.
- **Rejected.** The cell's time: a node that starts with a wrong clock learns that time only over these connections.
- **Cost.** Peer certificates no longer expire after their ten years. Clients still check the API certificate by their own clocks.
- **Test.** `TestPeerCertificatesAreVerifiedWithoutTheWallClock`.
