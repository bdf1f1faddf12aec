# Four defects of the check of a starting cell's date

**Found by** a model testing the [fix of K13](K5-K13-wrong-date-at-start.md) on real processes, with shifted wall clocks. That fix had introduced all but the third.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| After a downtime of 20 minutes, one region's clocks continued from their shutdown. The two others adopted that date, and accepted a bid 916 s after its close | A cell near its log's time counted as serving, and outvoted all starting ones | One vote for each region. A tie goes to the later date, unless a clock of the cell has the earlier | `TestCellWithStoppedClocksDoesNotSetTheOthersDate` |
| After fast clocks were corrected, the cell stalled for 0.4 s every 2 s | A result lasted until the log's time was near the clocks, which takes twice the error | It lasts once any entry has followed | `TestCellWhoseLogLeadsItsClocksChecksItsDateOnce` |
| Two nodes restarted 30 days ahead, and the third dated entries by their median while they loaded | It compared the answers only with its own clock | A median that the answers and the own clock contradict stays unchecked | `TestLeaderWaitsForTwoNodesWithWrongDateToCheckIt` |
| During an upgrade from the first release, a downtime of 5 minutes set a cell's time back although every clock was right | An old leader answered with its last timestamp before the downtime | A timestamp counts once a second read shows that it advances | `TestTimestampIsADateSampleOnlyOnceItHasAdvanced` |

**Cost.** Before version 3 the check takes 300 ms longer. In a world of two regions, a cell most of whose clocks start with a late date keeps it, as in both releases: that looks the same as the first row with the regions exchanged.
So two tests of K13 need a third region.
