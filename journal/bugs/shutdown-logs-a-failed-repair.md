# A stopping node logged that it could not repair from the archive

- **Found by** the check of an upgrade under load, which accepts no error in a node's log. It showed once.
- **Cause.** The event loop ends before the context of the repair's task, so an attempt in between got `ErrStopped`.
- **Fix.** That error is not logged.
- **Test.** None: it needs an attempt, of which there is one every 3 s, within the shutdown.
