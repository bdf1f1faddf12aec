# `restore` ignored an empty `--machines` file, and `--replica-count` alone

**Found by** a model reading the command line, and reproduced in the test.

**Cause.** Flags that gave no region counted as absent, so the world was restored onto the original addresses, with its original replica count.

**Fix.** Both are errors that name the flag.

**Cost.** None.

**Test.** `TestRestoreIgnoresNoMachineFlag` in `cmd/sunreach`.
