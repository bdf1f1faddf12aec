# membership-6: after an override a shard acknowledged transfers, and then halted

**Found by.** A model testing membership changes on real processes (`membership-6.py`).

**How it showed.** The survivor of a cell had missed a transfer. After `override`, four new transfers got `ok`, the shard halted, and none was credited.

**Cause.** Only a shard on an initial directory waited for the other cells' receipts.

**Fix.** The fix for K2 makes a restarted survivor wait. One that kept running had already checked its receipts, so a replica discards that result after a forced membership, or 4 s without a leader.

**Another bug that the test showed.** A running survivor that had heard a commit index beyond its own log never promoted its learners, so the shard never served: it compared their progress with
that index. A new leader limits the index to its log.

**Cost.** After 4 s without a leader, a shard serves one round trip later, or up to 2 s later while a cell is silent.

**Test.** `TestSurvivorThatLacksATransferHaltsBeforeItServes` fails without either change. The script has no acknowledged transfer any more.
