# topology4-5: `add-region` published the region although a cell had no majority

- **Found by** a tester, a model, on real processes.
- **Symptom.** The command hung, and the region could not be removed.
- **Cause.** Its check was satisfied by any one replica that answered.
- **Fix.** Every shard needs a leader, and a majority of that leader's voters must answer.
- **Test.** `TestRegionIsAddedOnlyWithAMajorityOfEveryShard`.
