# K61: two documents disagreed on the restart wait of a cell of five

**Found by.** A model reading the docs.

**How it showed.** docs/operations.md said that five nodes remove the wait; docs/replication.md that two restarts stop them.

**Cause.** The sizing table described the first release.

**Fix.** The table says what the tests show: one restart beside a dead node is served, and the second stops the cell.

**Cost.** None.

**Tests.** `TestCellOfFiveServesWithOneNodeDownAndOneRestarted`, `TestCellOfFiveAwaitsFifthNodeAfterPowerLoss`.

## Changes to game servers

docs/upgrade.md promises that game servers need no change at any step, and the changelog lists changes for them. Three of those broke the promise before finalization, and are fixed:
[backup-4](backup-4-escaped-key-header.md), [backup-5](backup-5-validation-before-key.md) and [backup-8](backup-8-tokens-ignore-the-version.md). The rest are corrected answers, such as the
fee's rounding, and refusals of input that was ignored. A correction cannot keep the wrong answer for a program that relied on it, so the page keeps its promise and points to that list.
