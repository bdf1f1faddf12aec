# Aborting a TypeScript stream moved the client off a healthy node

- **Found by** a model testing this release's fixes. It breaks CL-20, also in 7db0073.
- **How it showed.** With one node paused, a client aborted `streamEvents` before each of 10 writes. Five went to the paused node and failed.
- **Cause.** `followLedger` recorded the abort as a failure of the node.
- **Fix.** It records nothing after an abort, like single and batched calls. No write fails in the same run.
- **Cost.** None.
- **Test.** "aborting a stream does not change the client's node", in `sdk/typescript/test/client.test.ts`.
