# core4-1: a restart during a rebuild synced 7,000 empty tables

- **Found by** a tester, a model.
- **How it showed.** Writes resumed after 9 to 39 s.
- **Cause.** The start deleted a partial snapshot with one range up to the next shard, and the flush writes a table for each span of each generation in a range.
- **Fix.** It deletes each generation that exists by itself. Writes resumed after 0.5 s, with 25 files.
- **Tests.** `TestStartDeletesEachUnusedGenerationByItself` failed before.
- **Cost.** None.
