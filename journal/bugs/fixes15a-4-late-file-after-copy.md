# fixes15a-4: a copy, and a file that arrived later, were reported as a loss

- **Found by** a tester, a model, on real processes.
- **How it showed.** `status` said for about 17 s that a shard could not be restored, while `archive show` rightly listed no gap.
- **Cause.** The copy ended after the record's time, so the scrub did not attribute the gap that followed it to the change.
- **Fix.** A copy advances the record's time past all copied objects.
- **Test.** `TestGapAfterACopyIsNoLoss`.
- **Cost.** Two more writes, deletions and rounds of listings per copy.
