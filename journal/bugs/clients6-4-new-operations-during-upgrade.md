# clients6-4: during an upgrade, requests that need version 4 got `invalid_argument`

- **Found by** a tester, a model, on real processes.
- **Symptom.** A receipt was discarded as malformed instead of being retried after the finalization.
- **Cause.** The version check covered new fields, but not new operations and queries. A new node also forwarded such reads to old leaders.
- **Fix.** The Go client checks those too, and a new node refuses the reads before finalization. Another client that reaches a node of version 3's binary still gets `invalid_argument`, which is stubs-1.
- **Test.** `TestEveryOperationAndQueryThatAReleaseLacksNeedsALaterVersion`.
