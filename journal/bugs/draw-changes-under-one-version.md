# A draw changed without a new version

- **Found by** a model reading the code of draws.
- **Symptom.** On real processes, a trading outage moved `closes_at` by 3 s under one `version`, which wakes no watch. In the test world, so did `entry_count` and `awaited_regions` during a cut.
- **Cause.** A draw's version counted only its stages and the operator's actions on it.
- **Fix**, from version 3. The creator also counts the end of an outage, missed time that it adds, and each shard's report.
- **Cost.** More updates for viewers while a draw closes, within the five a second. "Trading on" visits the shard's drops.
- **Limit.** While entries are blocked, `closes_at` advances with every log entry, and the version does not.
- **Tests.** `TestEndOfTradingOutageIncreasesVersionOfDraw`, `TestMissedTradingOutageIncreasesVersionOfDraw`, `TestReportOfEntriesIncreasesVersionOfDraw`. The real-process case passes.
