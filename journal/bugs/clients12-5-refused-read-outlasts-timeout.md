# clients12-5: a read for a crashed cell did not time out

- **Found by** a tester, a model.
- **How it showed.** Beside two item histories a second, a ledger read for a crashed cell was still outstanding after 60 s, in all three clients.
- **Cause.** Each item history waited 2 s for the dead shards, so it counted as a slow read, which restarted the default timeout of every read with an outstanding attempt.
- **Fix.** A refusal shows that a read does not wait behind other responses, so it ends that extension. See [the design](../default-timeout.md). The script's reads now take 9.2 to 10.0 s.
- **Tests.** `TestSlowReadsDoNotExtendTheTimeoutOfARefusedRead`, and its counterparts in TypeScript and C#.
- **Cost.** None.
