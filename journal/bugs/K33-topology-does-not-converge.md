# K33: a node or a world directory kept an outdated topology

**Found by.** A model reading the docs and the journal.

**How it showed.** A node that knew only replaced nodes refused all peers. A directory whose version had lost against another copy's kept it, and derived the next version from it,
which dropped the other copy's nodes unchecked. The nodes themselves did converge (`TestConcurrentTopologiesOfOneVersionConverge`).

**Cause.** The transport accepted only the nodes of its own topology, and the editor compared only version numbers.

**Fix.** A node accepts the live connection of a certified node whose ID its topology has yet to allocate, and reads nothing from it but a topology that removes no node or is at least two versions ahead;
the next version may be an unpublished removal.
A removed node's ID is allocated, so it stays refused. The editor compares the checksum too, and adopts the running topology. The simulator's operator
republishes a topology only if every node that accepted it is lost. Its first form counted a new node's own directory as an acceptance, and failed about one seed in 200.

**Cost.** None; the records are the existing ones.

**Tests.** `TestNodeOfALaterTopologyIsAnswered`, `TestNodeLearnsTheTopologyFromNodesThatItDoesNotKnow`, `TestDirectoryAdoptsAnotherCopysTopologyOfTheSameVersion`.
