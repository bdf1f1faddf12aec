# fixes15a-5: while a cell is down, the previous location stays named (open)

- **Found by** a tester, a model, on real processes.
- **How it showed.** Five retentions after a change, `status` still named the previous location. After its deletion, both restores refused and advised deleting the record by hand.
- **Cause.** The tester saw it for the first shard's cell, whose leader prunes. Since [fixes15a-2](fixes15a-2-copied-cell-returns.md) it holds for every cell that has no checkpoint of its own at the new location.
- **Fix.** None. A marker that ended the dependency after a copy was tried, and lost data twice: only the previous location can tell whether the cell has returned and uploaded there. The notice and the manual now say that a cell that is down extends the time.
- **Test.** None yet.
- **Cost.** The operator keeps the previous location until the cell has returned or been restored.
