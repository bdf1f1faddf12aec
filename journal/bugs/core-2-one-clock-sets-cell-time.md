# core-2: one slow clock became the cell's time

- **Found by** a model testing clocks on real processes (`core-2.py`). Promises TM-2, G5-1.
- **Symptom.** Between `replace-node` and the new machine's start, a clock that was 200 s slow set the cell's time, and a bid 20 s after `closes_at` won.
- **Cause.** A peer that had never been heard cast no vote, unlike a silent one. Two estimates were left, and the median takes the lower.
- **The same mistake elsewhere.** A node that restarts while a peer is down, and is overridden, also has only two estimates. It led with its own slow clock.
- **Fix.** Once a node has joined its cell's time, a peer that it has never heard votes for no change. A node that has not joined, and whose two middle
  estimates disagree, does not campaign or take over a shard.
- **Cost.** If both survivors of a cell of three have restarted and their clocks are over 500 ms apart, the cell has no leader until a clock is corrected. `status` names the clocks.
- **Tests.** `TestReplacementThatHasNotStartedVotesForNoChangeOfTime`, `TestNodeThatHearsNoMajorityOfClocksDoesNotLead`.
