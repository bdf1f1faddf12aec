# archive-2: an outage of the previous location hides a returned cell's uploads (open)

- **Found by** a developer, a model, by reading, and shown by a unit test.
- **How it showed.** A cell is down during a change of the location, and `enable` copies it. It returns with the earlier file, uploads to the previous location, and is lost. A retention after the change, while that location is unreadable, `archive show` does not name it, and a restore warns but omits those writes.
- **Cause.** Only the previous location has evidence of the return. `status` had reported those uploads as lag.
- **Fix.** None. Ignoring the copies of a location whose server does not answer was built, and made the restore refuse. But the script of fixes13c-4 then failed: it shuts the server down once nothing names it, and both restores refused for good. An outage and a permitted deletion look the same, so the evidence would have to reach the current location, for example from the nodes that see the cell return. That was not tried.
- **Test.** `TestRestoreRefusesWithoutTheLocationOfAReturnedCell`, expected to fail.
- **Cost.** The operator must heed the warning, and repeat the restore once the location is readable.
