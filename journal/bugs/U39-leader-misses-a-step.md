# U39: a leader whose own clock had missed a right step answered `key_in_future`

- **Found by** a model reading the journal of [K14](K14-keys-during-a-held-step.md), and reproduced in the simulator: all clocks but the leader's step an hour ahead, and a current key gets that final error.
- **Cause.** The leader compared the key only with its own wall clock. Nodes exchange their steady clocks, which do not show a held step.
- **Fix.** From cluster version 5, a node that holds a step forward reports it to its cell. The leader refuses a key within that step as `unavailable`, unless most of the cell's clocks are known to hold none.
  So one wrong clock in a whole cell changes no answer, and a tie beside a dead node gives the refusal.
- **Test.** `TestLeaderThatHasMissedAStepDoesNotAnswerKeyInFuture`. It was not run on real processes.
- **Cost.** A message of about 10 bytes in each tick while a step is held, and none otherwise. If most of a cell's clocks miss the step, which is outside the fault model, the answer is still `key_in_future`.
