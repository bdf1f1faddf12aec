# drops-7: a late postponement was confirmed although a region had sold

**Found by** a model testing drops, with `reschedule_after_opening.py`.

**Symptom.** A drop was postponed 30 ms before its opening. The result named no unconfirmed region, yet a region sold its share and kept six buyers pending.

**Cause.** The creator accepted a postponement until the last microsecond, and an acknowledgement counted whenever it came.

**Fix**, from version 3. A postponement needs a second until the opening, which exceeds every link's round trip. Its broadcast ends at the old opening at the latest, so a region that is slower is named as unconfirmed.

Such a region's waiters stay pending until the new opening. Refunding them was rejected on paper: their buckets have counted them as claims, on which `sold_out` answers rest. Serving them
at once would sell the other regions' shares before the opening.

**Cost.** A postponement in the last second is `drop_already_open`; a pause still works.

**Tests.** `TestPostponementJustBeforeOpeningIsRejected` and `TestPostponementThatArrivesAfterOpeningIsUnconfirmed`.
