# fixes13a-5, fixes13a-3: a key of the future executed, and again after the player's move

- **Found by** a tester, a model, on real processes. No release had it.
- **Symptom.** An unsure leader executed a key that was 50 minutes ahead. The retry under the player's new ID executed too: 201 gold instead of 101.
- **Cause.** The fix of [core12-2](core12-2-slow-clock-refuses-current-keys.md) admitted keys up to the interval's upper bound. A move's key horizon is the shard's timestamp plus 5 minutes, and the new ID asks the old one for no later key.
- **Fix.** That rule is undone, so no admitted key is over 5 minutes after the shard's time. The horizon is the only other user of `MaxClockLead` in a shard's state.
- **Rejected.** Storing the date of the latest admitted key would repair the horizon, but keys of the future would still execute.
- **Tests.** `TestUnsureLeaderExecutesNoKeyBeyondTheKeyHorizon`; `key_executes_twice_after_move.py`, `unsure_node_cases.py --future-key`.
- **Cost.** core12-2 is open again.
