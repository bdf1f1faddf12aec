# The console stopped polling, without a stale mark, after a cancelled reload

- **Found by** a model testing the clients, by reading. A reload that is answered with status 204 reproduces it.
- **Cause.** The fix of [the removed token](console-removes-linked-token.md) ended the polling at the first failure after a link had started a reload.
- **Fix.** Such a page treats any failure as a disconnection, and keeps polling.
- **Cost.** Until it is reloaded, that page shows a rejected token as "Disconnected", and not as the sign-in form.
- **Test.** "polling outlives a cancelled reload" fails without the fix.
