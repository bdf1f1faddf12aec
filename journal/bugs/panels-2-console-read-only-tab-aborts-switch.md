# panels-2: a read-only tab aborted the operator's running switch

**Status.** One case is open: see "Open case".

**Found by** a model testing the console, on real processes. Release 7db0073 has it too.

**Symptom.** After a Retry in a tab with a read-only token, the operator's "Disable trading" was never repeated in a cut-off region, which kept trading.

**Cause.** Tabs share the stored writes, and a submission took over the record before a node had checked its token. One whose `api/deciders` failed also kept the record from its previous owner.

**Fix.** A tab reads its token's role, and refuses a write or Forget with `read_only` before it changes the storage. Nodes still authorize every request.
A submission whose `api/deciders` fails restores the previous record unchanged.

**Cost.** None.

**Test.** The browser tests "a read-only token cannot abort a running switch" and "a submission that cannot list its deciders does not abort a running switch".

**Open case.** An action that gets a response during a later submission's failing `api/deciders` still ends with "A later action has replaced this one", although that submission sends no write.
The action stays listed, but is not repeated in the unconfirmed regions. `listDecidersForSetting` owns the record during its request, so `checkNotSuperseded` throws before the record is restored.
The browser test "expected failure, bug panels-2: a switch completes if its response arrives during a failing api/deciders" shows it with mocked responses.

**Fix left to try.** Mark the takeover as provisional until `api/deciders` responds. The running action waits while the record is provisional, continues if its own is restored, and aborts otherwise.
The wait needs a timeout or a Web Lock, because the later submission's tab may close.
