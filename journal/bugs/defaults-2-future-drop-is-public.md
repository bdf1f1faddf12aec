# defaults-2: a future drop without `announces_at` was public at once

- **Found by** a model that checked the defaults. The previous release kept it for compatibility.
- **Cause.** Both times defaulted to now, and only the command line asked for a choice.
- **Fix.** The node refuses a future `opens_at` without `announces_at` or the new `announces_now`. The retry of a recorded write still gets its result. The command is unchanged, so this needs no cluster version.
- **Rejected.** Announcing at the opening by default would keep programs running, but silently: a countdown would vanish, and a region that is cut off would not open. The current time as `announces_at` would change a request's payload with each repetition, hence the field.
- **Test.** `TestFutureDropIsPublicOnlyIfItsRequestSaysSo` replaces the expected failure.
- **Cost.** A program that schedules drops must add one field.
