# The console counted a repetition after a drop's announcement as a confirmation

**Found by** a model reading the console for [the command line's mistake](drop-cancel-omits-late-region.md). It was shown in a browser with substituted responses, not with a real cut.

**Symptom.** The console reported an action as done although its repetition in an unconfirmed region followed the deadline.

**Cause.** It removed every region in which the repetition succeeded from `unconfirmed_regions`.

**Fix.** It compares the repetition with [`confirmation_deadline`](drop-cancel-names-confirmed-region.md), as the command line does. There was no failed attempt, and there is no cost.

**Test.** "a repetition confirms a region only by the confirmation_deadline of the first response" in `console.test.js`.
