# K27: restarts beside an absent node stop a cell (open)

**Found by.** A model reading the journal.

**How it showed.** With one node down, one restart stops a cell of three and two stop a cell of five, until an `override`.

**Cause.** A restarted replica cannot tell its disk from an old copy, and only the absent node may know.

**Fix.** From cluster version 4 a running majority [demotes the silent node](../demotion.md). What stays open is a restart before that, which `override --cell` ends. For three nodes the model checker loses an entry under each rule that does without the report (`one-report-of-two`, `vector-of-three`,
`barrier-pre-vote-of-three`). Without a learner's report it finds two leaders (`voters-only`). For five nodes crash vectors are safe, but change the log and every message, and
are unchecked with membership changes; that risk to data was not taken for an outage that one command ends. A node that only [reopens its store](reopened-store-stops-cell.md) does not wait, and nobody waits for a node that [`replace-node` has removed](../topology-changes.md#a-removed-node-stayed-a-voter).

**Why three nodes have no fix.** A and B acknowledge a write without C, A fails, and B restarts on a disk from before it. B and C see what they would see without that write and with a current disk, so serving in one run loses the write in the other.
It does not help that C has not restarted, because C never knew of the write. Only evidence outside B's disk can tell the runs apart.
A record of the log's end in the machine's shared memory, which outlasts a process, was rejected on paper: a volume that is copied, runs on another machine, and returns as the copy would match it.

**Cost.** Two voters need each other, also after the demoted node has returned and until it is promoted.

**Tests.** `TestMajorityServesAfterRestartsWhileOneNodeIsDown`, `TestRestartWhileNodeIsDown`; `TestMajorityServesAfterRestartsBeforeTheDemotion` is the expected failure.
