# libraries-4: the console reported a replayed freeze as done

**Found by** a model testing the console, on real processes. Release 7db0073 has it too.

**Symptom.** A freeze of `europe:042` lost its responses, and another operator unfroze the player. A freeze of `europe:42` then showed "Done", and the player was not frozen.

**Cause.** `getSetting` ignored the leading zero, so the key was reused, and the node replayed its result. The check for a replay compared the requests as text, so no new key followed.
`getSetting` also ignored the region's letter case, which a node does not. So the invalid `Europe:42` replaced the open write of `europe:42`, whose Retry could then never finish.

**Fix.** Both use `normalizePlayer`, which follows `ParsePlayer`. The check normalizes when it compares, so it also covers records that an older console has stored.

**Cost.** None.

**Test.** The browser tests "a freeze does not accept the replayed result of another spelling of its player" and "a freeze with an invalid region does not replace the open write of a valid one".
