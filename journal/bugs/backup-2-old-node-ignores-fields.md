# backup-2: a node of the first release executed a request without its new fields

**Found by** a model testing backups and upgrades, with `backup-2-old-node-ignores-new-terms.py`.

**Symptom.** During an upgrade, an unannounced and restricted draw was created as a public first-come drop.

**Cause.** Over gRPC a node ignores fields that it does not know, and only a newer node checks the cluster version. `claim_deliveries` with `amounts` and `compensate` with `additional` had the same gap.

**Fix.** The Go client, and so the command line, and the console compare the version that a write's fields need with the world's before they send it. `Routes` has the version.
For a released node, which omits it, they ask `ListDrops` with an invalid page size: 0328a7b lacks the method, and 7db0073 checks the version first. A version that is too low is read again before
the write fails, so the first write after a finalization succeeds. A test compares the schema with each released one, and fails for a new field of a write that has no version.

**What remains.** A program that uses its own gRPC stubs and talks to a released node must compare `cluster_version` itself. That binary cannot be changed, and the field numbers are released. Over HTTP every binary refuses an unknown field.

**Cost.** One more RPC for each fetch of the routes from a released node. A write that needs an unfinalized version waits up to a second for its error.

**Tests.** `TestWriteIsNotSentToANodeThatMayIgnoreItsFields`, `TestEveryFieldThatAReleaseLacksNeedsALaterVersion`.
