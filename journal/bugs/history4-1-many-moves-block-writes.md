# history4-1, core6-3: earlier IDs kept a moved player from writing

- **Found by** two testers, models, on real processes.
- **Symptom.** With four distant earlier IDs, each write with an opaque key was `unavailable`. With nearly full disks in an earlier region, it was `overloaded`.
- **Cause.** The probe was a write to each earlier ID in turn, within one routing timeout.
- **Fix.** From version 5 the IDs are read at once; see [the one lookup](../keys-of-moved-players.md). In version 4 each step has its own timeout.
- **Tests.** `TestTimeOfAKeyLookupDoesNotGrowWithTheMoves`, `TestProbeOfVersion4OutlastsTheRoutingTimeout`, `TestEarlierRegionIsNeededOnlyToReadANewKey`.
