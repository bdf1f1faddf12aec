# drop-not-open-for-version-1-drop: an early bucket of a drop from cluster version 1 rejects buys after the opening (open)

- **Found by** a model testing the dating of buys and the expiry of tokens on real processes.
- **Symptom.** The first release scheduled 24 drops, and the world was upgraded to cluster version 3. With the fault of [drop-not-open-after-opening](drop-not-open-after-opening.md), 52 of 1,128 buys got a final `drop_not_open`, 150 ms after the opening.
- **Cause,** by reading. `reserveBuy` sends no date for such a drop, so `isRejectedByClockLag` is false in `decideBuy`.
- **Left to try.** No fix has been attempted. From cluster version 3, send the date for these drops too, and use it only for that check.
- **Test.** `TestBuyOfVersion1DropIsNotRejectedByLaggingBucket`, an expected failure.
