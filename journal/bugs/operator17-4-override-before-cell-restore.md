# operator17-4: `status` advises the lossy procedures although the lossless one is available

- **Found by** a tester, a model. Also in c57a456f. Outside the fault model.
- **How it showed.** With one node demoted and two disks lost, `status` printed only `override --cell`. That halted both shards, and during a cut its fork became the archive's latest state, so that only a whole restore remained.
- **Cause.** Neither the advice nor the command knew of the archive.
- **Fix.** With standbys, `status` names `restore --cell` for a blocked or halted cell. `override` compares the end of the archived log with the longest remaining one, and refuses if the archive is ahead.
  `--ignore-archive` is for a restore that refuses, and for a cell whose archive is ahead only by idle entries.
- **Rejected.** Always advising the restore. An override on a current disk loses nothing, whereas a restore can lose the last trip's writes.
- **Limits.** The check needs the world directory, and a remaining node whose binary reports its last index. An unreadable archive is a warning after 10 s.
- **Test.** `TestOverrideRefusesToDiscardWhatARestoreOfTheCellKeeps`.
- **Cost.** One status of all nodes per override in a world with standbys.
