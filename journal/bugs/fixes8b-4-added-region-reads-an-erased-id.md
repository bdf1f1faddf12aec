# fixes8b-4: a player of an added region read an ID that was erased earlier

- **Found by** a tester, a model, on real processes.
- **Symptom.** After `add-region`, a player there sent a transfer to an erased ID, and its ledger named that ID. The sender had supplied it.
- **Cause.** Erasures were sent only to the regions that existed.
- **Fix.** When a shard logs a region, it sends its erasures there, as it does its settings. For a region that was added before version 5, the finalization sends them.
- **Cost.** One message for each erased player, in that entry.
- **Test.** `TestAddedRegionLearnsOfEarlierErasures`. The tester's script passes.
