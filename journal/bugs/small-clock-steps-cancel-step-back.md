# Small clock steps with a sum of zero cancelled a recorded step back

- **Found by** a model testing 88b2d26, a fix for [refused buys](buys-refused-after-small-clock-steps.md), on real processes. It was a regression of that commit.
- **Symptom.** A node's inbound links were delayed by 900 ms. Its clock stepped by -450 ms, then 8 times by +40 ms and 8 times by -40 ms. Its time became 240 to 320 ms early. It accepted a token 150 ms after its expiry, and a buy 150 ms after an opening got `drop_not_open`.
- **Cause.** A positive sum of small steps was subtracted from the recorded steps back, but a negative sum was never added. The time decreased by under 100 ms per cycle, so it still counted as measured.
- **Fix.** The change is reverted: only a step forward of over 50 ms is subtracted.
- **Cost.** The bug that 88b2d26 fixed was open again, until [another fix](time-early-after-small-steps-back.md). No format changes.
- **Test.** `TestSmallStepsWithZeroSumDoNotCancelStepBack`.
