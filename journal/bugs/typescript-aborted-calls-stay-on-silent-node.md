# A TypeScript client whose calls were aborted never left a silent node

**Found by.** A model testing the clients. It breaks CL-20, also in 7db0073.

**How it showed.** A client with three endpoints sent 10 writes a second, each with `AbortSignal.timeout(2000)`, and its node got SIGSTOP.
All 200 requests went to that node, and all 150 after the first 5 s failed. With `timeoutMs: 2000` none of those failed.

**Cause.** Only a call's own timer measured silence, and an abort stopped it. The Go client measures silence per stream.

**Fix.** `Transport` keeps the earliest attempt timeout of the requests sent since the current endpoint's last response. An attempt that
starts later goes to the next endpoint. In the same run, 0 of the 150 writes fail. To move on at every abort was rejected without a
trial: a page that cancels superseded searches would keep leaving healthy nodes.

**Cost.** A client also leaves a healthy node if it aborts a call and then gets no response for that call's attempt timeout because it is idle,
or if a batch gets no response headers for 1 s. The move repeats no request and changes no outcome.

**Tests.** "a silent node is left although each call is aborted before its attempt timeout" fails without the fix.
"a node that responds after an aborted call is not left" checks the converse. Both are in `sdk/typescript/test/client.test.ts`.
