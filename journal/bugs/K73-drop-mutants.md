# K73: mutants of `drop` that no test killed

**Found by** a model running the mutation tester. Its journal names the four subjects but not the exact mutants, so we made 12 on those lines, and each fails a test. No defect of the product showed.

| Subject | Mutants | Test |
| --- | --- | --- |
| A draw's entry window after an update | It is recomputed at every update, or at none | `TestEntryWindowOfDrawFollowsOnlyItsOpening` |
| `activeSince` | Three of when it is set, which `TestLateRegionKeepsItsShare` already killed; two of its correction after a wrong date | `TestShareThatWasResumedUnderWrongDateIsReleasedAfterCorrection` |
| Auctioned serials after a restore | An open auction keeps its serial, or a late one takes the old | `TestRestoredDropIssuesNoSerialOrVersionTwice` |
| Malformed options | Each of the three checks is removed | `TestDropWithMalformedOptionsDoesNotLoad` |
