# fixes7b-1: `override` and `restore --cell` wait for each other (open)

- **Found by** a tester, a model, on real processes.
- **Symptom.** With one cell lost, and two disks of another cell of that region, each command failed after 60 s and named the other cell.
- **Cause.** Since the fix for core4-6, an override needs a majority of every other cell, which may have later voters. A cell's restore needs a leader of every other shard.
- **Fix.** None yet. The change stays, because the earlier rule discarded acknowledged writes. The manual has a sequence of commands that ends the wait, which the tester ran once. Left to try: let the restore ask a shard without a quorum for its channel positions.
- **Test.** An expected failure in `internal/engine/replication`.
