# tools-5: `SUNREACH_PROFILE` overrode an explicit `--directory`

**Found by** a model testing the command line (`tools-5.py`).

**Symptom.** `import --directory STAGING` minted 1,000,000 gold in the world that the variable named.

**Cause.** A profile prevailed over the directory, wherever either value came from.

**Fix.** In every command that connects, `--directory` without `--profile` ignores the variable.

**Cost.** None.

**Test.** `TestDirectoryFlagPrevailsOverTheProfileVariable` in `cmd/sunreach`.
