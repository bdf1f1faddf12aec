# clients17-4: a write was executed for another player after its request object was reused

- **Found by** a tester, a model. It was a regression of the fix of [reports5-9](reports5-9-device-clock.md), and was never released.
- **How it showed.** On a machine whose clock was 10 minutes fast, a loop started five mints with one request object. TypeScript and C# answered `ok` five times, and the fifth player got all five.
- **Cause.** The repetition under a new key encoded the caller's object again.
- **Fix.** A write is encoded once, and only its key is replaced.
- **The same mistake elsewhere.** TypeScript's streams read their request and options at each connection, and C#'s at the first read. They now copy them at the call.
  The Go client sent the right bytes, but read the request after `Submit` to route a retry and to check a key's time, which was a data race. It now keeps what it needs in the call.
- **Tests.** `requests.test.ts`, `WriteUnderANewKeyIsTheRequestAsItWasAtTheCall`, `StreamHasTheRequestAsItWasAtTheCall`, `TestRequestIsNotReadAfterSubmit`.
- **Cost.** A shallow copy per write in C#, and up to two allocations per search in Go.
