# fixes15a-3: a stale `archive.last.toml` overrode the authority's file

- **Found by** a tester, a model, on real processes.
- **How it showed.** After an interrupted change of the key, or one by c57a456f, the next change recorded and retired the wrong location. A restore with the earlier file had 1 of 21 gold, without a warning.
- **Cause.** The second copy won whenever its key differed, and was saved only after the retirement.
- **Fix.** If the two files differ in key and location, `enable` records and retires both. It saves the copy before the retirement.
- **Test.** `TestStaleCopyOfTheSettingsDoesNotHideThePreviousLocation`. Only the tester's script covers the interruption.
- **Cost.** A warning for one retention if the stale copy's location is gone. If `archive.toml` and all nodes' directories have been moved away, no other file is left to refute a stale copy. `enable` then warns unless a node has uploaded to its location within 5 s (`TestSecondCopyOfTheSettingsWithoutUploadsIsReported`).
