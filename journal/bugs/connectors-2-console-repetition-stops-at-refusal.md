# connectors-2: a cancellation skipped a selling region after another's refusal

**Found by** a model testing the clients and the console, on real processes. Release 7db0073 has it too.

**Symptom.** The console never sent the cancellation to a cut-off region that it reached, which sold a copy afterwards.

**Cause.** `executeWrite` ended at the first undecided repetition, because the next one would have overwritten its record.

**Fix.** An undecided repetition joins the record's earlier writes, and the loop continues, as the command line's does. Repetitions wait for no expiry.

**Cost.** If a later region confirms the one that refused, the action reports "Not final", because the refused write is still listed.

**Test.** The browser test "a control is repeated in every region after one has refused it".
