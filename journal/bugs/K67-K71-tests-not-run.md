# K67, K71: a loosened bound, and tests that CI did not run

- **Found by** a model reading the commits and `.ci/run`.
- **K67.** The aged worlds have 64 MiB of history again, and the bound on catch-up bytes is a sixteenth of it. They pass under the race detector, in about 2 minutes on a busy machine of 32 cores.
- **K71.** `.ci/run` also runs every package that has a test with the constraint `!race`. The upgrade tests fail instead of being skipped if the variable `CI` is set and git lacks a released commit.
- **Still outside CI.** `govulncheck` needs a database from the network. Fuzzing, mutation, the planted defects and further simulator seeds are searches, whose finds become ordinary tests.
