# review4-8: one damaged manifest ended a shard's checkpoints

- **Found by** a tester, a model.
- **How it showed.** After one flipped bit, no checkpoint followed and the restore failed, without a notice or an alert.
- **Cause.** A checkpoint, a restore and the pruning each needed the last manifest. A damaged chunk was shared without being read.
- **Fix.** An `Archive` remembers its unreadable objects. `FindChain` and every replay avoid them, no checkpoint shares one, and the pruning keeps the last readable checkpoint. The scrub finds them; see [the design](../archive-health.md).
- **Test.** `TestEveryKindOfLossIsReportedAndRepaired`, `TestReplayAvoidsUnreadableObjectsWithoutEndingEarlier`, `TestLostTopologyIsStoredAgain`.
- **Cost.** `FindChain` downloads one manifest.
