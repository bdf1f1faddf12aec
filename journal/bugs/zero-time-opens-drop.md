# `--opens-at 1970-01-01T00:00:00Z` opened a drop at once

- **Found by** a model testing the operator's commands. That time and the year 1 are how a script formats an unset time. Promise DR-5.
- **Cause.** One is the API's zero and the other Go's, and both meant that the flag was omitted. `--announces-at` and `ledger player --before` had the same defect, and `--draw 0s` created a first-come drop.
- **Fix.** Those arguments and that of `drop reschedule` refuse a time that is not after the start of 1970. A draw without a duration is an error.
- **Cost.** None.
- **Test.** `TestPlayerCannotReadAnUnannouncedDrop`.
