# A starved node did not second a true suspicion

- **Found by** a tester, a model, before the release.
- **How it showed.** One node paused for 30 to 80 ms, for half of the time, and another stalled during such a pause. The verdict took 107 to 457 ms, and over 260 ms in 10 of 20 trials.
- **Cause.** A frame that arrives while another node suspects its sender refutes that suspicion, as across a cut link ([elections](../elections-in-a-healthy-cell.md)). But after a pause, a node reads its sockets in any order.
  So the stalled node's last frame refuted a later suspicion, and the starved node waited for its own long timeout.
- **Fix.** A frame that is read in the first 10 ms of running after a pause begins no refutation. It keeps an existing one, so a cut link's suspicion stays refuted.
  The verdict took 107 to 220 ms in 40 trials. The run with a cut link and pauses still has no election.
- **Test.** `TestFrameFromBeforeASuspicionDoesNotRefuteItWhenReadAfterAPause` fails without the fix.
- **Cost.** One comparison for each frame. A link that is cut during a pause is recognized one frame later.
