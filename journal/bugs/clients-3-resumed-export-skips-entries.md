# clients-3, clients-4 and review-3: the start of an export

**Found by** a model testing the clients (`export_totals_after_crash.mjs`, `export_partial_line.mjs`), and a model reviewing the use of libraries (`export_exceeds_grpc_limit.py`).

| ID | Symptom | Cause |
| --- | --- | --- |
| clients-3 | An export that was killed after its opening totals, and repeated after more pruning, summed to 88,000 of 100,000 with exit code 0 | The stored cursor had no position for the shard, so the next run was a new export with other totals under the same `id` |
| clients-4 | After a short write, the next run appended its first entry to the incomplete line, which readers discard | The command never looked at the end of its output |
| review-3 | A gRPC client with default options got `ResourceExhausted` for the totals of 100,000 assets | All totals of a shard were one message |

**Fix.** Before a shard's first output, the node sends an empty batch whose cursor fixes the shard's start, and the command stores the cursor of an empty batch at once.
That element also counts the batches of totals that were sent, so they can be split, 4,096 at a time, and resume anywhere. A shard that has pruned since is `cursor_expired`.
Saving the cursor right after the totals would only have shortened the window. The command starts a new line if its output file does not end with one.

**Cost.** Two more syncs for each shard of a new export. The released nodes cannot read the new element, so clients-3 and review-3 remain until cluster version 3.

**Tests.** `TestExportFixesItsStartBeforeItsFirstOutput` and `TestOpeningTotalsOfALargeCatalogAreSplitAndResume` in `internal/service/history`; `TestResumedExportStartsOnANewLine` in `cmd/sunreach`.
