# history4-3: a node that had missed `add-region` called a valid cursor invalid

- **Found by** a tester, a model, on real processes.
- **Symptom.** The final `invalid_argument` for another node's cursor.
- **Cause.** `parseCursor` did not say that an unknown shard was the cause, so the server did not confirm its layout.
- **Fix.** The failure has the cause `ErrUnknownRegion`.
- **Test.** `TestCursorWithAnUnknownShardFailsWithUnknownRegion`.
