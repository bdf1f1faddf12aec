# A node whose clock was just under 100 ms slow refused buys indefinitely

- **Found by** a model testing the [bounds of a node's time](time-stays-early-after-start-during-delay.md) on real processes. Those bounds introduced it.
- **Symptom.** A node that started 85 ms slow, with links of 20 ms, answered `unavailable` to every `buy_drop`. One that was 300 ms slow served it.
- **Cause.** It preferred its own clock within 100 ms of the median, and then found that clock over 100 ms from the upper bound.
- **Fix.** It prefers its own clock only within 100 ms of both measured bounds, and otherwise uses the median.
- **Cost.** None known. No format changes.
- **Test.** `TestClockNearToleranceDoesNotPreventMeasurement`.
