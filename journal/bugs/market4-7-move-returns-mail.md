# market4-7: a move returned mail of a full mailbox

- **Found by** a tester, a model, on real processes.
- **Symptom.** Five mails to the new ID during the move displaced five of the 1,000 that followed.
- **Cause.** The drain sent each mail as a new delivery, to which the mailbox's limit applied again.
- **Fix.** From version 5 a mail that has been in the mailbox is exempt, like a service's.
- **Test.** `TestFullMailboxFollowsAMoveDespiteNewMail`.
