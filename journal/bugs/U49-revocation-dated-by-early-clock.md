# U49: a subject's revocation spared up to a minute of tokens

- **Found by** a model that read the code.
- **Cause.** The operator's clock dated the revocation, and nodes accepted one that was a minute early. Nodes and other machines date the tokens that they issue.
- **Fix.** The command takes the later of its own time and that of the first node that answers, and returns only once its own clock has passed that, so its next token works. A node refuses a subject's revocation that is over 5 s old.
- **Rejected.** Each node could date it on arrival, but a paused one would then revoke the replacement token.
- **Tests.** `TestRevocationIsNotDatedByAnEarlyClock` and `TestSubjectRevocationWithAnEarlyDateIsRefused`.
- **Cost.** One more round trip, and a wait as long as the operator's clock is early.
