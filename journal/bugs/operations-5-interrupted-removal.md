# operations-5: an interrupted `replace-node` later removed a healthy voter

**Found by.** A model testing the operator's tools.

**How it showed.** After Ctrl-C the removal stayed recorded. The next command published it when another node was down, and the cell had no majority (`interrupted_replace_node_loses_cell.py`).

**Cause.** The check passed with a cancelled context, the publication then failed, and the next command published any recorded version unchecked.

**Fix.** An interrupt fails the check and cannot come between recording and publishing. A recorded removal that no node has is withdrawn by a later version
with the running nodes, since a silent node may have it. Checking it again was rejected: another command would then remove a node that the operator had given up removing.

**Cost.** A withdrawal uses up a version and a node ID. It needs [a majority of the removed node's cell](withdrawal-of-completed-replacements.md).

**Tests.** `TestInterruptedReplacementRecordsNothing`, `TestRecordedRemovalIsWithdrawn`.
