# K74, K75: what was never run

**Found by** a model reading the journal and the manual. Both list runs that were not made, and no check that was loosened, so they are closed without a change.

- **K74.** `experiments/promise-check` still has no power loss, full disks, wrong clocks, backup, authorization, switches or machine replacement. The simulator and the packages' tests have those,
  and models have since tested backups, tokens and replacements on real processes: see the files `backup-*`, `guards-*` and `operations-*` here. Its recoveries of 10 to 44 s still have no proven cause.
- **K75.** The published full-scale, aged and lossy-link runs need many machines and were not repeated; `docs/performance.md` says which histories were not checked. Every alert now fires
  on prepared series ([K57](K57-alerts-never-fire.md)). The container and the systemd unit have still not run, as `docs/operations.md` says.
