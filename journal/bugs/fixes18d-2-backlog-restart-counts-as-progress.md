# fixes18d-2: a restart of TypeScript's backlog counted as progress

- **Found by** a tester, a model. The fourth release has it too.
- **How it showed.** While every write was refused as `overloaded`, one `bulk` write a second kept the other calls from timing out. They took up to 38.9 s instead of 10.
- **Cause.** `Backlog.#poll` set the class's time of progress at the first poll after the backlog had been empty. That was meant for a job whose submission blocks the event loop.
- **Fix.** The first poll restarts only the default timeouts of the new calls that have waited for it. The longest call then took 10.0 s.
- **Test.** "a restart of the backlog is no progress" in `backlog.test.ts`.
- **Cost.** One pass over the backlog at its first poll.
