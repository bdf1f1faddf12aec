# operations-7: a cell of five could not replace a replacement that never started

**Found by.** A model testing the operator's tools.

**How it showed.** With two machines lost and one successor dead, every `replace-node` was refused (`dead_replacement_is_irreplaceable.py`).

**Cause.** The status did not show joint consensus, so the check assumed it for every shard that was not placed, and required all voters but one.

**Fix.** A leader reports `changing_membership` throughout joint consensus. Without it a majority suffices.

**Cost.** None. With a leader of a released binary the stricter rule remains.

**Tests.** `TestReplacementThatNeverStartedIsReplaced`, `TestNodeRemovalIsJudgedByMembership`.
