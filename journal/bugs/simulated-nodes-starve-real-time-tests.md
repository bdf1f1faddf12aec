# Tests of simulated nodes starved the server's real-time tests

- **Found by** CI on a loaded machine. `TestClientUsesFramesOrFallsBackToGRPC` did not connect within a minute, and `TestShedRequestsAreRefusedWithoutEffect` had timed out before.
- **Cause.** They ran in parallel with the scheduler's models, which compute for up to 80 s each under the race detector. The first takes 0.2 s alone, and took 22 s beside them.
- **Fix.** The package's 13 parallel tests with real sockets run before the parallel ones, which takes 6 s. No limit or assertion changed.
