# fixes7a-1: a bucket that denied access for minutes left a gap in the archive

- **Found by** a tester, a model, on real processes.
- **Symptom.** After 150 s of 403 responses, four of six times could not be restored, and `status` listed dozens of false losses.
- **Cause.** A regression of the scrub: it took every lasting error for damage of that object. The leader then found no chain, began a new one, and released its backlog.
- **Fix.** A refused object counts as lost only if the store returns the topology, and refuses again. The first attempt asked for an absent name instead, which a bucket answers although it has lost access to its encryption key (fixes7f-4). The second never repaired a refused topology, which is now written again and read back (fixes8b-2, `TestRefusedTopologyIsStoredAgain`). Ignoring all refusals was rejected: an object in cold storage would stop every scrub, and checkpoints would keep sharing it.
- **Test.** `TestDeniedAccessIsNoLoss`.
