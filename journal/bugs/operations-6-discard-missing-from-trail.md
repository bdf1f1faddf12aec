# operations-6: `player discard` was not in the trail

**Found by** a model testing the operator's commands, with `discard_is_missing_from_trail.py`.

**Symptom.** An operator sank a player's claimable deliveries, and only the ledger, which is pruned, said who had.

**Cause.** `Operation.ChangesSupply` recognized a mint or sink by its `reason` field, which `discard_deliveries` lacks.

**Fix.** It includes that operation. Only the node's translation changes, so this holds from version 2.

**Cost.** None. **Test.** `TestTrailHasAnOperatorsDiscard`.
