# U47 and two leads: a token had more rights than its issuer meant

- **Found by** models: one read the manual, and testers noted the other two.
- **An ignored scope.** Over gRPC, a node of version 3's binary ignores `operations` and `read_only`. The Go client's connections now return an error instead of that token. A generated stub must still check `scoped`, and that binary's other answers cannot be changed.
- **An empty scope.** `"operations": []` issued a token with every right, because protobuf encodes an empty list like none. A node now refuses it in JSON, and the Go and TypeScript clients refuse it before they send it. C#'s list is empty by default, so it cannot tell; requiring a field for an unscoped token would break every login.
- **`redeem_receipt` mints.** The manual said that scopes keep a leaked token from minting, with this one as its example. A node does not contact the store and has no list of products, so it cannot bound a receipt. The manual now says what each such scope allows. Limits on a scope's amounts would be a new feature.
- **Tests.** `TestRequestForAScopeReturnsNoUnscopedToken`, `TestEmptyListOfOperationsIssuesNoUnscopedToken`, and "an empty list of operations issues no unscoped token" in the TypeScript client.
- **Cost.** A JSON encoder that prints empty lists must omit this one.
