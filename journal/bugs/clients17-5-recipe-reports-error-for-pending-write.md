# clients17-5: the recipes reported an error for a write that then executed

- **Found by** a tester, a model. A token expired while a purchase was pending, and `send_write` printed `unauthenticated`.
- **Cause.** It took an error of any attempt for the write's outcome. So did the guide's `sendWrite`, by reading. The three clients did not.
- **Fix.** Both report the error of a retry as an unknown outcome. The guide's first change repeated the write instead, which a second tester saw would never end for a permanent error.
- **Test.** `TestRecipeDoesNotReportTheErrorOfARetryAsFinal`. The guide's change has none.
