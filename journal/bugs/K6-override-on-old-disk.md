# K6: `override` on an old disk loses acknowledged writes

**Found by.** A model reading the fault model.

**How it showed.** An overridden replica on an old copy helped to elect a leader without acknowledged entries, even while a peer that had them was answering.

**Cause.** The override dropped the whole floor, not only the part that silent nodes had set.

**Fix.** The logs of answering peers stay the floor. The rest is **open**, and cannot be fixed: if only the absent node has an entry, an old copy is the same bytes as a disk
that crashed at that time. A process that resumes from a memory snapshot is likewise the same as one that was paused; that was not run.

**Cost.** An override can need another one on the peer with the longer log, which its error names.

**Tests.** `TestOverrideOnOldDiskRespectsLongerLogOfAnsweringPeer`; `TestOverrideOnOldDiskKeepsAcknowledgedEntries` is the expected failure.
