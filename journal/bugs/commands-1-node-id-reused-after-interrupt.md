# commands-1: an interrupted topology command left a node whose ID and version were allocated again

- **Found by** a model testing the operator's tools, on real processes, 4 of 4. Promises OP-5 and OP-6.
- **Symptom.** `replace-node` was interrupted after it had written the successor's directory, and the operator started that. A later `replace-node` of another node took the same ID and version.
  The first successor's topology then prevailed by its checksum, removed a healthy node, and left the cell without leaders.
- **Cause.** The new nodes' directories were complete before the world directory recorded their version.
- **Fix.** A new node gets its topology file, without which it cannot start, only after that record. Every later `topology` command, and `dev`, adds the file if a kill came in between.
- **Cost.** None. A directory that was copied before the command ended may lack the file; the node names it and exits.
- **Test.** `TestAddedNodeCanStartOnlyOnceItsTopologyIsRecorded`.
