# fixes8b-4: a player of an added region reads an ID that was erased earlier (open)

- **Found by** a tester, a model, on real processes.
- **Symptom.** After `add-region`, a player there sent a transfer to an erased ID, and its ledger named that ID. The sender had supplied it.
- **Cause.** Erasures are sent only to the regions that exist.
- **Fix.** None yet. Each shard should send its erasures to a region when it logs that.
- **Test.** None yet.
