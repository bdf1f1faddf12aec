# operations-10: `dev` did not start again after `add-cell`

**Found by.** A model testing the operator's tools.

**How it showed.** With added nodes on consecutive port ranges, `dev` exited with "address already in use" (`dev_cannot_start_after_add_cell.py`).

**Cause.** It opened each node's proxy on a fifth port, which was the next node's first.

**Fix.** A node without a reserved proxy port gets a free one at each start, written to its `node.toml`. So cuts apply to it too.
The test, which kills the world right after `add-cell`, showed that nodes confirmed a topology before saving it. They save it first.

**Cost.** None.

**Tests.** `TestWorldRestartsWithNodesOnConsecutivePorts`.
