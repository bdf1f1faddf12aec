# The checker blamed a blocked key's second payload

**Found by** a model testing topology changes, in simulator seed 107.

**Symptom.** A false violation of G3 and G8: a player had 7 gold that no result explained.

**Cause.** Two payloads had been sent under one key while the player was frozen. Each had an attempt that timed out and one that got `player_frozen`, which leaves the key unused.
A delayed attempt of either may then execute. The checker allowed only for the first payload, whether or not that one had an unknown attempt.

**Fix.** It allows for exactly one of the payloads that have both an unknown and a blocked attempt. That is stricter for a payload without an unknown attempt.

**Cost.** None. **Test.** `TestOnePayloadOfABlockedKeyMayHaveExecuted`.
