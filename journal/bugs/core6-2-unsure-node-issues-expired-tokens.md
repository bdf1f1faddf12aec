# core6-2: a node that was unsure of the time issued expired player tokens, and refused revocations

- **Found by** a tester, a model, with one node down and another's clock 2 h slow.
- **Cause.** Both paths took the lower bound of the time for the time, however wide the interval was.
- **Fix.** A node answers `unavailable` instead of issuing a token if the interval is wider than 5 s, or than a tenth of the lifetime. Dating it by the upper bound would let it outlive its request. A revocation's date is compared with both bounds.
- **Test.** `TestNodeWithAWideTimeIntervalIssuesNoTokenAndAcceptsARevocation` failed before. `unsure_node_issues_expired_tokens.py` passes.
- **Cost.** Logins need another node meanwhile.
