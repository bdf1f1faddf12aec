# fixes8a-1: one node's wrong clock made the HTTP clients' writes fail

- **Found by** a tester, a model, on real processes.
- **Symptom.** With one node an hour ahead, its clients got `key_in_future` for 39 of 40 writes.
- **Cause.** A regression of the fix for reports5-9: the clients follow the `Date` header, which net/http takes from the machine's clock.
- **Fix.** The header has the cell's time, and is absent while that is unconfirmed. A node of an earlier release, or a proxy that replaces the header, still sends its own clock.
- **Test.** `TestDateHeaderHasTheTimeOfTheCell`.
