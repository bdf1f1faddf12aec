# operator12-4: a change of the location left times that neither location had

- **Found by** a tester, a model, on real processes.
- **How it showed.** After a change 30 s into an outage, 31 to 35 of 50 acknowledged times could not be restored, and 4 to 8 without an outage.
- **Cause.** A leader began the new chain at its stored checkpoint, and released the backlog before it.
- **Fix.** It uploads the backlog to the new location, where it continues the predecessor's chain. Both cases now restore 50 of 50. See [the decision](../archive-location-change.md).
- **Test.** `TestChangesOfTheLocationDuringOutagesLeaveNoGap`.
- **Cost.** The first checkpoint at the new location waits for the upload of the backlog.
