# U23: two wrong clocks set the time of a cell of five that had three voters

- **Found by** a model that compared the fault model with docs/time.md.
- **Symptom.** With two nodes of five demoted, two wrong clocks were the median, although they are a minority of the cell.
- **Cause.** The round had only the voters and the nodes that were heard, so that a majority of the voters could measure the time.
- **Fix.** Each bound skips as many clocks as a minority of the whole cell has, as long as one clock that was heard remains. Three clocks of five thus give their widest bounds.
- **Test.** `TestIntervalContainsTrueTimeWithTwoWrongClocksAmongThreeVoters`.
- **Cost.** Those three voters with one wrong clock are now unsure of the time after a start, or after 8 minutes, as they were before the demotions. Other regions correct a clock that is over 1 s off.
- **Limit.** If only two nodes run and both start with the same wrong clock, the cell has no right reading. That is the case of [K13](K5-K13-wrong-date-at-start.md), and other regions decide it in the same way.
