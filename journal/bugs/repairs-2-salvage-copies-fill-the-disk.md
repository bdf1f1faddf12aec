# Several salvage copies filled the disk (repairs-2)

**Found by** a model testing repairs on three real nodes. It flipped one bit in each of six tables, on a disk with about 85 MiB free.

**Symptom.** The node made five copies and exited, and each later start panicked with `no space left on device`. This was a regression of [the salvage copies](salvage-deleted-the-last-intact-copy.md).

**Cause.** The scrub reports one file per reopening, and each salvage copied the log's last segment of 16 MiB.

**Fix.** The last segment is a hard link too. While a copy exists, the first append after an opening starts a new segment, which is not preallocated. A further copy thus keeps only the bytes appended since.
Opening leaves the log's end unchanged, and a crash before that append changes nothing. No format changes.

**Failed attempt.** With the link alone, later batches reached the copy, and `TestSalvageCopyKeepsTheLogWhileItsSegmentsAreRecycled` failed.

**Rejected, by reasoning.** Copying only the used bytes saves nothing for a nearly full segment. Starting the segment during the salvage changes the log's end, by which `RunSummary` recognizes a current log.

**Cost.** Syncs of that one segment also commit its size; their latency was not measured. After a rollback, 7db0073 appends to the linked segment if no append preceded it. Each copy still has its own manifest.

**Test.** `TestLinkedLogSharesEverySegmentAndSurvivesRecycling` fails without the fix. The reproduction is healthy at the first start, with six copies (2 of 2 runs).
