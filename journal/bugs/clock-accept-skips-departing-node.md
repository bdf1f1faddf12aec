# `clock accept` skipped a departing node

**Found by.** A model testing the core, by reading the code.

**How it showed.** In a test with a scripted node, the command's client sent nothing to a departing node and reported success. It was not run against real nodes.

**Cause.** It listed the cells' own nodes. A departing node still votes and leads, and its clock counts in its cell's median until its successor starts, so it kept holding a step that its peers had accepted.

**Fix.** The command also calls departing nodes. As in `status`, one that is unreachable is no error.

**Cost.** A departing node that is silent delays the command by the request timeout.

**Test.** `TestAcceptClocksIncludesADepartingNodeUnlessItIsUnreachable`.
