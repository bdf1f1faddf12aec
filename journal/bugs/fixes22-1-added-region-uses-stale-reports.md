# fixes22-1: `add-region` checks the majorities by stale reports (open)

- **Found by** a tester, a model. c57a456f has it too.
- **How it shows.** With one node paused, a region was added 4.7 s after another's loss.
- **Cause.** `GetBriefStatus` waits 5 s for the silent node, and keeps the others' earlier answers.
- **Not tried.** Asking the nodes that have answered a second time. That shortens the window, but a region can always fail just after the check.
- **Test.** None. Only the tester's script shows it.
- **Also found, and fixed.** An interruption during the archive's step was reported as a shard that does not run (fixes22-2). Only the tester's script shows that too.
