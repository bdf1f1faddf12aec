# followup-3: a slow node of five accepted a token that it had refused as expired

- **Found by** a model trying earlier leads, on real processes, 3 of 3. Promises SE-8 and SE-9. Release 7db0073 has it too.
- **Cause.** The node had the median of three clocks, but had not joined a majority. When a peer fell silent, its estimate went back to its log's time plus its uptime.
- **Fix.** An unconfirmed estimate is also no earlier than the last confirmed time plus the time since.
- **Cost.** None.
- **Test.** `TestEstimatedTimeDoesNotGoBackWhenItsConfirmationIsLost`.
