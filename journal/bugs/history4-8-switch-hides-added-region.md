# history4-8: a node that had missed `add-region` called a switch confirmed there

- **Found by** a tester, a model, on real processes.
- **Symptom.** `ok` without the added region in `unconfirmed_regions`, although it had received nothing.
- **Cause.** That of history4-6.
- **Fix.** That of [history4-6](history4-6-player-moved-without-id.md).
- **Test.** The same.
