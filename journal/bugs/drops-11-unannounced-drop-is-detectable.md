# drops-11, guards-5: a player could detect an unannounced drop

**Found by** models testing drops and guards, with `unannounced_drop_is_detectable.py` and `guards-5-unannounced-drop-is-detectable.py`.

**Symptom.** A purchase of an unannounced drop was rejected in 2 ms and one of an unused ID in 208 ms. During a cut the codes differed.

**Cause.** A shard answered for a hidden drop by itself, and asked the creator about an unused ID.

**Fix**, from version 3. Both take the same path, for purchases, entries, bids and `get_listing`; the script measured 209 ms for each. So a shard that has missed an earlier
announcement also refuses retryably, where it gave a final `drop_not_found`.

**Cost.** A request for an unannounced drop costs a read of its creator and two commands in the log, as an unused ID does.

**Test.** `TestUnannouncedDropAnswersLikeUnusedIDDuringCut`.
