# A full retry queue failed the calls of a steady TypeScript or C# job

- **Found by** a tester, a model, as a lead without a cause. The fourth release's clients have it too.
- **How it showed.** A C# job of 120,000 mints at 7,000 a second lost up to 31,071, while others kept succeeding.
- **Cause.** Once 16,384 calls of a class waited to retry, a further refusal ended its call at once. Only the Go client moved it to the backlog.
- **Fix.** With the default timeout, the HTTP clients do so too, after 1 s in which the call still counts as running. The same job then lost none, in one run.
- **Tests.** "beyond the retry queue, a refused call with the default timeout joins the backlog", `RefusedCallBeyondTheRetryQueueJoinsTheBacklog`.
- **Cost.** A lasting overload leaves more calls waiting, as in Go. A call with a timeout of the caller's still fails at once.
