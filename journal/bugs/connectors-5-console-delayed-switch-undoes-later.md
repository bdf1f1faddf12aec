# connectors-5: a switch whose first request was delayed undid a later one

**Found by** a model testing the clients and the console, on real processes. Release 7db0073 has it too.

**Symptom.** "Enable trading" was not listed in flight, and executed 5 s after "Done: Disable trading".

**Cause.** `executeWrite` stored its record only after `listDeciders` had answered, so a later action had nothing to supersede.

**Fix.** A switch, freeze or drop control takes over its record before any request, and checks after `listDeciders` that it still owns it. If that call fails, it restores the previous record.
Requests bypass the browser's cache, so the later action's GET does not wait for the delayed one.

**Cost.** One more write to the browser's storage.

**Test.** The browser test "a switch that is listing its deciders is superseded, and keeps the later write's record". It replaces
"a switch fences a write that was stored while it listed its deciders", which required the earlier action to win.
