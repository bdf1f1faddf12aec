# fixes13b-1: a repeated control still undid a later one of its key's millisecond

- **Found by** a tester, a model: a program whose clock was 20 s ahead switched transfers on, the command line switched them off, and the program's repetition switched them on again.
- **Cause.** The fix of [U8](U8-repeated-control-undoes-a-later-one.md) raised a key's date above the replaced version while that stayed in the key's millisecond, so one control had two versions.
- **Fix.** The version depends only on the request: the last microsecond of the key's millisecond for "off" and a pause, and otherwise the first. Among equal versions, those two prevail whichever shard wrote them.
  A control that would not prevail on its shard is `invalid_argument`, so no "off" gets `ok` there without effect. The command line and the console choose a version above all that they read.
- **Tests.** `TestRepeatedSwitchUndoesNoControlOfTheNextVersion`, `TestOffPrevailsAmongKeysOfOneMillisecond`, `TestRepeatedResumptionUndoesNoPauseOfItsMillisecond`, `TestRepeatedRescheduleToNowSucceeds`.
- **Rejected.** Letting an "off" with an older key prevail: its shard cannot tell it from a repetition. Ordering ties by a hash of the key: "off" would lose half of them.
- **Cost.** An "on", resumption or second reschedule whose key has the millisecond of the value that it replaces needs another key.
- **In the simulator,** controls have old and undated keys again. The workload verifies each refusal, and follows it with a valid control.
  Seed 82 then showed a region that restarted with slow clocks and adopted another region's lead of 0.45 s. It passes since the comparison of clocks sets none.
