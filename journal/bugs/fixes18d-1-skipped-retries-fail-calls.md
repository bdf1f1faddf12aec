# fixes18d-1: calls for a recovered region lost their retries to another's outage

- **Found by** a tester, a model. The fourth release does not have it.
- **How it showed.** One region was down and got 500 calls a second. Another was cut off for 2 s. All its calls from that time failed if they were cancelled after 5 s, or if the cut returned after 2 s.
- **Cause.** The fix of [fixes14a-4](fixes14a-4-retries-saturate-typescript.md) gave all regions one budget of retries, and all cells another. The large outage took the tokens.
  Only the last retry before a deadline was exempt, which neither a cancellation nor a temporary recovery waits for.
- **Fix.** The budget is removed from all three clients, which reopens fixes14a-4: a delay is better than a failed call.
- **Not built.** A budget per region leaves the same bug between two cells of a region. One per cell needs a refusal that names the cell, because the HTTP clients know no shards. One per player bounds nothing.
- **Result.** The case of the returning cut passed. That of the cancellation passed in 6 runs of 7. In the other, one C# call of 4 ended as `unknown`,
  and calls of the fourth release's clients also ended over 3 s after the heal. That delay was not traced.
- **Tests.** `TestCallsKeepTheirRetriesBesideTheOutageOfAnotherDestination`, `outage.test.ts`.
- **Cost.** That of fixes14a-4.
