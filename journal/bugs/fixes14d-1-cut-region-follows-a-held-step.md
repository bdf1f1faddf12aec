# fixes14d-1: a region followed a held wrong step during a short cut

- **Found by** a tester, a model, on real processes.
- **Symptom.** A region of two cells held a wrong step of 120 s. During a cut of 12 s it followed it, and sold a drop up to 82 s early.
- **Cause.** Only reachable regions voted in the [comparison](../clocks.md#comparing-with-other-regions), and a node that reached none asked its own region's other cell, which had the same step. Two regions of four that were cut off together did the same.
- **Fix.** Every region votes, and one without a recent report does not agree. The own region's cells count only in a world of one region. The comparison still sets no clock, and runs only from cluster version 5.
- **Tests.** `TestMinorityOfRegionsHoldsItsStepDuringACut`; `cut_region_follows_wrong_step.py`.
- **Cost.** A cell that is cut off from half of the regions holds a right step too, until the cut ends or `clock accept`.
