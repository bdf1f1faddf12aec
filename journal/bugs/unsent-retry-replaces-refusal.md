# In the HTTP clients, a retry that was never sent replaced the call's refusal

- **Found by** CI, once, in the conformance case `RefusalDuringCut` on a busy machine.
- **How it showed.** A TypeScript write during a cut between regions ended as `unavailable` instead of `region_unreachable`.
- **Cause.** A call reported its last attempt, also one whose timeout had expired before it was sent. C# even called that `unknown` if it was waiting for a token. The Go client already kept the earlier response.
  Whether CI's attempt was the first or a retry is not known.
- **Fix.** Such a call keeps the result of its previous attempt. The conformance case accepts `unavailable` only if the network has counted no request.
- **Tests.** "a retry that ends unsent leaves the call its last refusal", and `RetryThatEndsUnsentLeavesTheCallItsLastRefusal`.
- **Cost.** None.
