# browser-2: a refused repetition behind a cut blocked later controls of the drop

**Found by** a model testing the console, on real processes.

**Symptom.** A drop that was created and paused during a cut could be neither resumed nor cancelled, although its creator was healthy.

**Cause.** The region that lacked the drop refused the repeated pause, which stayed stored. Each later action began in that region, to fence that write, and ended at its refusal.

**Fix.** After `region_unreachable`, `executeWrite` continues in the remaining regions. The refused write counts as an earlier write there, because a refusal speaks for one attempt only.

**Cost.** The action waits for that write's `not_after`: a resumption took 14 s. If the write has none, the action executes at once and reports "Not final".

**Test.** The browser test "a region that lacks a drop does not block its later controls".
