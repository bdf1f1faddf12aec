# `sunreach restart` stopped a node 4 s after another had died

- **Found by** a model testing removals. A departing node hung, and the cell lost its leaders. Promise OP-7.
- **Cause.** The command waited 5 s for that node, and then acted on the others' earlier reports.
- **Fix.** It checks the region again with reports that are at most 1 s old, as `replace-node` does.
- **Cost.** One more round of status requests per node.
- **Test.** `TestRestartNoticesANodeThatFailsWhileADepartingOneHangs`.
