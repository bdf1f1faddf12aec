# libraries-2: a pending reschedule executed after the console's "Done" for a later action

**Found by** a model testing the console, on real processes. Release 7db0073 has it too.

**Symptom.** A reschedule was pending behind a cut. A resumption showed "Done" and emptied the list of writes in flight. After the cut healed, the opening time changed.

**Cause.** The resumption reused the reschedule's key, and took `key_conflict` as proof that the reschedule had its result. A node also answers so for a pending key.
A drop's control without `not_after` can be pending before it has taken effect, because it travels to the drop's creator.

**Fix.** After a `key_conflict` with such a control the console reads the key's status. Unless that is final, the control stays among the earlier writes,
so the later action executes, reports "Not final" and stays listed. A Retry reads the status again. A pending request cannot be withdrawn, and waiting for it would block a pause during a cut.

**Cost.** One read after such a `key_conflict`.

**Test.** The browser tests "a control stays listed after a key_conflict until its key has a final result" and "a control that is superseded while it reads the status of a key sends no new key".
