# A starting node kept trusting its time after it had lost the majority that gave it

- **Found by** a model testing the core, in a cell of five with one wrong clock. Three nodes started, and then one or two of them stopped. Promises HI-5, FM-5 and TM-2.
  With a slow clock, downtime was recorded as a clock step, and a stream delivered 10 of 24 events from before its opening. With a fast one, the node answered `unauthenticated` to valid tokens, as 7db0073 does.
- **Cause.** Three of five clocks give a majority's median without agreeing, so the node has not joined, and silent peers have no vote. Its time then fell back to the wrong clock, but two callers had taken the majority as permanent.
- **Fix.** Without a majority's time, the node's time is unconfirmed again, and it discards its measurement of steps.
- **Cost.** None.
- **Test.** `TestMajorityThatIsLostDuringTheStartRecordsNoClockStep`.
