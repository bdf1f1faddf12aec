# followup-2: repetitions of both kinds evicted the first of 25 missed pauses

- **Found by** a model testing the fix of [engine-2](engine-2-recent-resumption-evicted.md), which caused it, on real processes. Promise DR-4.
- **Cause.** The history kept 16 recent resumptions and 64 repeated pauses, which left room for 24 separate pauses.
- **Fix.** The two kinds share one half of the history, so at least 32 separate pauses remain.
- **Cost.** A repeated pause is evicted from 49 of them on, instead of 65.
- **Open.** More pauses than that are still lost: see [pause-evicted-by-pauses](pause-evicted-by-pauses.md).
- **Test.** `TestRepetitionsOfBothKindsEvictNoneOfFewSeparatePauses`.
