# backup-8, reports-4 and review-7: cursor files and page tokens ignored the cluster version

**Found by** models testing upgrades (`backup-8-cursor-file-after-rollback.py`, `page_token_fails_during_upgrade.py`, `page_token_fails_on_old_leader.py`).

**Symptoms.** Before finalization, the first release refused a cursor file that the new binary had written, and its leaders refused a new leader's token of `get_player`.

**Cause.** Both new formats were written at any cluster version.

**Fix.** The cursor file has its second line only in a world of version 2 or later. Otherwise that text is in `FILE.selection`, so a cursor of other arguments is still refused.
In version 1, the first page of `get_player` has all lists but `available` whole, and the token is the one integer that the first release reads. Ending those lists at
`page_size` without a token, as that release does, would have hidden escrow. The other tokens that the history service and the shards' queries issue have kept their formats.

**Cost.** In version 1 those lists can exceed `page_size`. Beyond 256 KiB of one list, several thousand rows, the token still has the new format, and an old leader refuses it.

**Tests.** `TestCursorFileOfVersion1WorksWithBothBinaries` in `cmd/sunreach`, and `TestPlayerPageTokensOfVersion1AreIntegers` in `internal/economy`.
