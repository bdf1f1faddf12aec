# CI in concurrent stages

**Problem.** `.ci/run` ran its checks in sequence, in 23 minutes on 32 cores. `go test` by default runs 32 packages of 32 tests each, many of which start a world of processes, and a run had failed at a load average of 200.

| Decision | Why |
| --- | --- |
| Shell jobs, at most a quarter as many as cores | `make -j` bounds targets too, but gives neither their times nor a summary. On 2 cores the stages run in sequence |
| `-p` and `-parallel` bound the Go tests, not `GOMAXPROCS` | Nodes inherit that variable, and it switches off their own control of parallelism |
| Stages that only compute run under `nice` | The tests of real processes have timeouts |
| `lint-generated` generates into a temporary directory | It rewrote the sources in place, while other stages would compile them |
| Setup stages build `bin/sunreach`, `dist` and `node_modules` once | `npm test` rebuilt `dist`, which two other stages read |
| `go.mod` ignores `bin`, `sdk` and `node_modules` | The expansion of `./...` would walk them while npm and dotnet write there |
| The simulator's tests are parallel | Without the race detector, on 4 cores: 102 s in sequence, 42 s in parallel. With it they take 30 CPU-minutes |

Ports need no plan: each world locks the blocks that it uses.

**Result.** With warm caches on 32 idle cores a run takes 458 s, all of it the stage `test`. At a load average of 150 to 245 an earlier tree passed in 1,078 s. A run with cold caches is not measured.
