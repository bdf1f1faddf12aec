# record-4: the key of a rejected catalog update gave changing responses

**Found by** a model checking records of requests, with `record-4.py`.

**Symptom.** A retry after another update got a different and false message. The same file with `confirm_pruning` got that rejection instead of `key_conflict`.

**Cause.** The node rebuilt the message from the retry and its current catalog, and `confirm_pruning` was outside the fingerprint.

**Fix.** From version 3 the result records which keys caused the rejection, and the message follows from the result alone, so the status and the trail have it too. The flag is mixed into the fingerprint.

The first attempt gave `key_conflict` to a retry through a node that still knew only version 1, which does not send the flag. Simulator seed 392 found that; such a retry matches either value.

**Cost.** The message names the keys, but not their old and new values, which do not fit in a result. `catalog update` still prints those.

**Test.** `TestRejectedCatalogUpdateKeepsItsResponseAndItsPayload`.
