# fixes19c-2: `add-region` made a deleted location needed again

- **Found by** a tester, a model, on real processes.
- **How it showed.** A region was added while the record of a deleted, obsolete location still existed. `status` and `archive show` named it again, and a later `enable` copied nothing for a lost cell. No data was lost.
- **Cause.** A new shard has no checkpoint before the horizon, like one whose checkpoints are in the previous location.
- **Fix.** `add-region` first stores `was_obsolete`, as a longer retention does. If it cannot, it warns and continues, and the location may be named again. Ignoring added shards in the rule was rejected by reading: one that was added before the change does need the previous location.
- **Test.** `TestLocationSchedules` ("added region"), which fails without that step, and `TestRandomLocationSchedules`. The model repeats the command's steps, so only the tester's script has checked the command itself.
- **Cost.** With an archive, `add-region` lists the records and opens each previous location, which takes up to 10 s for one that does not answer.
- **What failed.** That step first came after the check of the majorities, so a region was added 8 s after another's loss (fixes21b-2). It now precedes the check. Only the tester's script shows that.
