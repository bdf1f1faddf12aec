# fixes13c-5: a restored cell got no history after a change of the location

- **Found by** a tester, a model, on real processes.
- **How it showed.** Opaque keys got `unavailable`, and the world stayed unprotected.
- **Cause.** The nodes read only the current location, which lacked the restore's checkpoint.
- **Fix.** `enable` copies that checkpoint with its history. See [the decision](../archive-location-change.md).
- **Test.** `TestRestoredCellGetsItsHistoryAfterAChangeOfTheLocation`.
- **Cost.** That copy.
