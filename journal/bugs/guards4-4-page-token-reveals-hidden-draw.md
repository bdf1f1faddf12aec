# guards4-4: a page token revealed a draw that was closed before its announcement

- **Found by** a tester, a model: five of six shards returned an empty page instead of `drop_not_found`.
- **Cause.** Only the first page asked the creator. The other shards serve a decided draw whose announcement they lack, because cluster version 2 could announce it elsewhere.
- **Fix.** A player's later page passes the same check as its watch, which asks the creator and remembers an announcement.
- **Test.** `TestPlayerTokenLearnsNothingOfAHiddenDraw`. `page_token_reveals_hidden_draw.py` passes.
- **Cost.** One read of the drop for each node and drop.
