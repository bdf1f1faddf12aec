# One paused node made every drop of its region stale

- **Found by** a tester, a model, before the release.
- **How it showed.** In a region of 7 cells whose first node was paused, the reads of all 12 drops were `stale` after over 1 s, in seconds 2 to 4 and again in second 21.
- **Cause.** That node runs the region's survey of the cells. Another cell's verdict on it expires after 2 s, so the relay asked it again and waited 2.5 s. A read waits only about 1.55 s for the survey.
- **Fix.** After 600 ms without an answer, `RelayDropRead` also asks the next node, and takes the first answer. The first call runs on, so its timeout still makes the relay avoid the silent node.
  The tester's run had 72 stale and 96 slow (over 1 s) reads of 10,109 before, and none of 10,256 after.
- **Rejected by reasoning.** A shorter timeout for surveys: one dead cell makes each survey take 750 ms, so every node would give up on all three candidates and survey the world itself.
- **Test.** `TestSurveyIsHedgedWhileItsNodeIsSilent` fails without the fix.
- **Cost.** While surveys take over 600 ms, up to three nodes of a region run them instead of one. Drop reads still wait about 600 ms longer in the 2.5 s in which the silent node is tried, every 17.5 s.
