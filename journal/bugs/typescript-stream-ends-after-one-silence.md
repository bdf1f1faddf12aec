# A TypeScript stream threw after one silence, without reconnecting

**Found by.** A model testing the clients. It breaks CL-13, also in 7db0073.

**How it showed.** `streamEvents` threw `no message for 3000 ms` after one connection, if its node was paused and `timeoutMs` was at most 3,000,
or if the client's process was paused for 11 s with the default options. Exports share the code.

**Cause.** `followLedger` renewed its deadline at each batch, so the silence itself used up the time for reconnecting.

**Fix.** As in the Go client, the deadline is renewed when a connection that has progressed ends. Both cases now resume on their second connection.

**Cost.** If every node is silent, the error comes 3 s later.

**Test.** "a stream's timeout starts when a connection that has progressed ends", in `sdk/typescript/test/client.test.ts`.
