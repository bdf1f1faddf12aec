# fixes7d-2: players' ledger reads scanned the operator trail

- **Found by** a tester, a model, on real processes.
- **Symptom.** In a game with a reason for each reward, 20 ledger reads a second failed 188 of 190 times, and delayed other writes by up to 2.2 s.
- **Cause.** A regression of the fix for defaults-5, which asked the trail once for each subject and reason. Beside an operator's job, each query examined 20,000 actions.
- **Fix.** The node asks once for each subject, by an entry without a reference: the sink of a deposit that an operator had caused once made it a game server (fixes8b-3). A stored time from which all entries are marked was rejected: a world that is upgraded from version 4 would keep the stall for a whole retention.
- **Test.** `TestLedgerOfAPlayerTokenAsksTheTrailOnceForEachSubject`.
