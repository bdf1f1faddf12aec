# Viewers on a node that was cut off missed a listing's change for two waits

- **Found by** a model testing this release's fixes. It breaks RD-12.
- **How it showed.** Five TypeScript viewers with `waitMs: 15000` each got two unchanged answers, and a purchase after 29 s.
- **Cause.** The node kept viewers waiting on its stale index. `Sunreach-Impaired` describes only the start of a request.
- **Fix.** An isolated node does not use a listing that is `unreachable` for waiting viewers. It reads the owner, as for a drop, and that is refused. The viewers of the same run get the purchase after 1.1 s.
- **Rejected** without a trial: reading `BatchResponse.impaired` in the client. A single watch, or one with a player token, has no batch.
- **Cost.** The last node of a cell is isolated too, so it refuses such viewers instead of answering unchanged. As after a node's crash, the TypeScript client's retry had the whole `wait_ms`:
  if the refusal came over 10 s into the wait and nothing changed, the call reached its default timeout. That is [fixed](retried-watch-times-out.md).
- **Test.** `TestIsolatedNodeRefusesViewersOfAStaleListing`.
