# U21: a cell follows a wrong date of under 4 minutes

- **Found by** a model that read [the journal of clocks](../clocks.md). **Open.** `TestCellDoesNotStartWithADateThatIsMinutesFast` is the expected failure.
- **Symptom.** A cell most of whose clocks are 3 minutes fast serves by them, so its drops open, and its tokens and trades expire, that much early.
- **Cause.** A cell asks other regions only if its date is over 4 minutes from its log's, and follows a smaller step after a minute.
- **Not attempted.** An isolated cell cannot tell this from 3 minutes of downtime. A connected one could ask at every start and before it follows a step, which would add up to 3 s to a restart behind a cut.
