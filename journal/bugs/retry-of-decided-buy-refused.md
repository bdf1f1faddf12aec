# The retry of a decided buy was refused

- **Found by** a model testing the [bounds of a node's time](time-stays-early-after-start-during-delay.md) on real processes. Those bounds introduced it. Promises G4-2, G4-4.
- **Symptom.** A node that could not date buys answered `unavailable` to a key whose result was `ok`.
- **Cause.** `buildWrite` returned the refusal before the check for a recorded key.
- **Fix.** The refusal goes through that check.
- **Cost.** One read of the player's shard for each buy that the node cannot date.
- **Test.** `TestRetryOfRecordedBuyNeedsNoDate`. The backend of `TestBuyIsDatedOnlyByAConfirmedTime` now answers that read; its assertions are unchanged.
