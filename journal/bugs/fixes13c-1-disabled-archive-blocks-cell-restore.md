# fixes13c-1: after `archive disable`, a cell's restore failed

- **Found by** a tester, a model, on real processes.
- **How it showed.** After 60 s it said that a standby had entries that were not archived.
- **Cause.** A disabled standby kept its entries and had no uploader, and the restore waits for their upload. The test disabled the archive only after that upload.
- **Fix.** The standby stores what it holds at the disabled location, and frees it. Ignoring such standbys instead would lose entries that other cells depend on.
- **Test.** `TestCellThatIsRestoredFromADisabledArchiveGetsItsHistory`, without its wait.
- **Cost.** A standby contacts a disabled location every 2 s until that has its entries.
