# stubs-1: an old node executes a stub's write without its new fields (open for the third release)

- **Found by** a tester, a model. A node of 959f11a charged for an `exchange`, and dropped its item update.
- **Cause.** Over gRPC, a node ignored unknown fields. The three clients compare the cluster version first, but a generated stub does not.
- **Fixed for later upgrades.** A node now rejects a write or a token request that has an unknown field at any depth, as HTTP always did. A scan of the encoding takes 94 ns for a transfer, on a loaded machine.
  Reads still ignore such fields, so that hints can be added.
- **Not exposed: the fourth release's nodes.** `TestFourthReleaseIgnoresNoFieldThatChangesAnEffect` fails for a new field of a write, unless it is listed as harmless.
- **No fix exists for the third release's nodes.** That binary and the fourth release's schema are both published, and a stub of the one sends its bytes to the other. The node drops the field while it translates the request, so no upgraded node ever sees it.
  The same request gets `upgrade_not_finalized` from every other node of that world, so only a program that was updated before its world meets this.
- **Tests.** `TestRequestWithAFieldOfALaterReleaseIsRejected`. `TestReleasedNodeExecutesNoPartOfAnItemUpdate` is the expected failure.

These schemas would protect only stubs that are generated anew. They were rejected on paper:

| Schema | Why not |
| --- | --- |
| A new operation for each one with a new field | `external_reference` is in every write, so a stub can still send it with the old operation |
| New numbers for all operations, or a new method | The fourth release's nodes reject those too, so every write of a new stub fails during the usual upgrade and after a rollback |
| A wrapper operation that upgraded nodes demand for such fields | It breaks every correct program of the fourth release |
| A new field under a number that the old decoder knows with another wire type | That decoder then fails, but the message must lose the old field, and so does the fourth release's |
