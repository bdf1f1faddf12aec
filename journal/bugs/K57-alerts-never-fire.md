# K57: alerts that never fired, or stopped firing

- **Found by** a model testing monitoring, and reproduced with `promtool`.
- **Cause.** `rate(...[1m])` needs two samples within a minute, which the default scrape interval never gives. `SunreachShardUnavailable` read series that end with their cell.
- **Fix.** The rates use the last two samples of four minutes. A shard is unavailable if it was seen in the last day and has no leader now. Two alerts cover [disk space](K26-full-disks.md).
- **Failed attempt.** The first test passed on the old rules, because its samples coincided with the evaluations. They are 61 s apart now.
- **Not done.** Alerts for a backup's age or an audit are features: nodes do not know of either.
- **Cost.** Operators must load the new `deploy/alerts.yml`. The alert for a dead cell ends after a day; `SunreachNodeDown` does not.
- **Test.** `deploy/alerts_test.yml` makes every alert fire (`make test-alerts`).
