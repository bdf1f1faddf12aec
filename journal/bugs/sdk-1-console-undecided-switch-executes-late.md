# The console's undecided "Disable trading" executed after its later "Enable trading"

**Found by.** A model testing the clients. Release 7db0073 has it too.

**How it showed.** europe was paused while "Disable trading" was on its way to the leader. oceania decided "Enable trading", and the console listed no write
in flight. When europe resumed, it executed the first write with a later timestamp, which turned trading off everywhere.

**Cause.** `executeWrite` fenced an open write by reusing its key. Keys belong to a player, so under another region's account 0 the key fenced nothing.
A drop's pause had the same defect. The function also read the open write before it awaited the list of deciders, and so overwrote one that another tab stored meanwhile.

**Fix.** Each attempt of a switch, pause or resumption carries `not_after`, which is stored before it is sent. An action for another region waits until that region's
hybrid time is 2 s past it. The earlier write is then refused, or has the lower timestamp and loses. Both times come from nodes, so the browser's wall clock has no effect.
The open write is read again after the deciders are known.

An earlier write that cannot be shown to expire within 15 s stays in the record, and the action reports "Not final". A retry fences it with its key once its region answers. That covers:

- cluster versions 1 and 2, and records of an older console;
- a region whose clock could not be read, or is far behind the other's;
- a reschedule, whose request to the creator outlives `not_after`;
- a close or cancellation, which no later action undoes, and which a shard that lacks the drop would reject with `not_after`.

**Cost.** One more request for each region that a switch or drop control is sent to. An action that directly follows an undecided one of another region waits about 12 s.

**Tests.** In `browser/console.test.js`, each failing without the fix:

- "an undecided switch or pause cannot execute after a later one that another region decides"
- "an undecided switch without not_after stays in flight until its own region fences it"
- "a switch fences a write that was stored while it listed its deciders", since [replaced](connectors-5-console-delayed-switch-undoes-later.md)
