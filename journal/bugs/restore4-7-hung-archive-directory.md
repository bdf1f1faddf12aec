# restore4-7: a hung directory blocked new settings

- **Found by** a tester, a model.
- **How it showed.** After `archive enable` with another location, the node uploaded nothing there.
- **Cause.** Stopping the uploader waited for a system call.
- **Fix.** A file operation runs in its own goroutine, and its caller leaves with its context or after a minute.
- **Test.** `TestHungReadEndsWithItsContext`.
- **Cost.** Up to 256 blocked threads per opened location.
