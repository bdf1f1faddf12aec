# drop-not-open-for-version-1-drop: an early bucket of a drop from cluster version 1 rejects buys after the opening

- **Found by** a model testing the dating of buys and the expiry of tokens on real processes.
- **Symptom.** The first release scheduled 24 drops, and the world was upgraded to cluster version 3. With the fault of [drop-not-open-after-opening](drop-not-open-after-opening.md), 52 of 1,128 buys got a final `drop_not_open`, 150 ms after the opening.
- **Cause.** `reserveBuy` sent no date for such a drop, so `isRejectedByClockLag` was false in `decideBuy`.
- **Fix.** From cluster version 3 it sends its shard's time, which the bucket uses only for that check. The case on real processes now rejects no buy.
- **Cost.** The date in the request. Such a bucket has no queue to wait in, so `timestamp` minus `timestamp_lead` of the sale can precede the opening by the bucket's error.
- **Test.** `TestBuyOfVersion1DropIsNotRejectedByLaggingBucket`.
