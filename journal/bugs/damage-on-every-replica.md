# Replicas with damage in different parts of their history never repaired each other

**Found by** a model reading the replication code. Another reproduced it on three nodes with 512 MiB of history, by killing them and flipping one bit in a different blob file of each.

**Symptom.** No node had copied anything after 45 s, and the world was not healthy. A replica in that state refuses audits, backups and every request that needs history.

**Cause.** A replica that lacked any history refused to be the source of all of it.

**Fix.** It serves a request up to the first key or unit that it lacks. It reads its missing ranges from the same store snapshot as the records, and first waits for a checkpoint
as new as those that it has copied from, so its answer equals that of a complete replica. The same damage was then repaired in 1.4 s, and the scenario's checks passed.
A range that every replica has lost stays missing.

**Cost.** One more read per chunk. No format changes, so a receiver of a released version can use such a source.

**Tests.** `TestReplicasWithDifferentDamageRepairEachOther` fails without the fix. `TestRangeThatEveryReplicaLostStaysMissing` checks that a gap is not copied as if it were empty.
