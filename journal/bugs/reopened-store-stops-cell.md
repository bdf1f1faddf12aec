# One flipped bit stopped a cell that had a node down

**Found by.** A model following the manual on a later commit.

**How it showed.** An audit read a damaged page. That node reopened its store and waited in quarantine for the node that was down.

**Cause.** Reopening counted as a restart, which assumes an old disk.

**Fix.** The process remembers where its log ended. If the reopened log ends there, and the replica had recovered, it waits for silent peers only 400 ms. Trusting every reopening
was rejected, since an old disk that is swapped in under a running node also shows as damage. The model checker does not cover this rule.

**Cost.** None.

**Tests.** `TestReopenedReplicaVotesWhileAPeerIsDown`, `TestReopenedReplicaWithAnOldLogStaysQuarantined`, `TestReopenUnderRandomFaults`.
