# operations-3: a stopped import printed "Players paid: 0" after paying thousands

**Found by** a model testing the operator's tools (`import_stop_miscounts.py`).

**Cause.** `ImportFile` returned at the first failure or signal, with up to `--window` requests outstanding, and counted none of them.

**Fix.** It starts no further player, waits for the outstanding ones and counts them. The command also prints the failed, unknown and unattempted players.

**Cost.** A stopped import ends only when its requests have, at worst after their timeout of 2 minutes each. A second signal ends it at once, without a count.

**Test.** `TestStoppedImportCountsOutstandingPlayers` in `internal/operator/importer`. Two earlier tests expected the count that left out outstanding requests, and expect the whole count instead.
