# pauses-2: `drop close` and `drop cancel` omit a region that announced the drop and sold a copy

**Found by** a model testing d57bece, which caused it, on real processes. Promise DR-6.

**How it showed.** Europe missed a reschedule to an earlier time, and Oceania missed the close just before that time. The command named no region.

**Cause.** d57bece accepted any successful repetition with a deadline. Europe's deadline was the outdated, later one, so its repetition confirmed Oceania.

**Fix.** d57bece is reverted, in the command, the console and the shards. Acknowledging late after every announcement was not tried.

**Cost.** [sales-4](sales-4-cancel-names-postponed-regions.md), which names too many regions, is open again.

**Tests.** `TestRepetitionAfterAnnouncementStaysUnconfirmed` and the console's test of `confirmation_deadline` have their expectations from before d57bece, which had changed them.
