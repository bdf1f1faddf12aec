# A retry of `drop cancel --key` omitted a region that had announced the drop

**Found by** a model testing recent fixes, on real processes, in 1 of 14 attempts. With the deciding cell paused for 0.7 s across `announces_at`, it showed in 2 of 4.

**Symptom.** The first run named the creator's region, which had announced the drop behind a cut. The retry named none.

**Cause.** The command estimated the action's start as the result's timestamp minus the call's duration. A recorded result has a timestamp after `announces_at`, and its retry returns at once, so the action seemed to follow the announcement.

**Fix, cost.** Those of [the recorded deadline](drop-cancel-names-confirmed-region.md). The list now follows from recorded results alone.

**Test.** The case "retry of a recorded action" of `TestRepetitionAfterAnnouncementStaysUnconfirmed`.
