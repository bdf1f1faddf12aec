# clients4-3: in the Go client, ordinary writes waited behind a whole job

**Found by.** A tester, a model.

**How it showed.** During a job of 2,000,000 bulk mints, about 1,740 of 2,000 ordinary mints ended unsent.

**Cause.** Any backlog lowered the limit of live calls to 256, also that of a job which sets `bulk` or has been submitted completely.

**Fix.** The low limit applies only within 200 ms after a call without `bulk` has overflowed. The HTTP clients never lower theirs.

**Tests.** `TestBurstPassesTheBacklogOfAJob`; `go_burst_waits_behind_job.py` (2,000 ok in 36 ms).

**Cost.** A burst during the submission of a job without `bulk` still joins the backlog: nothing tells the two apart.
