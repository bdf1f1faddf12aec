# panels-2: a read-only tab aborted the operator's running switch

**Found by** a model testing the console, on real processes. Release 7db0073 has it too.

**Symptom.** After a Retry in a tab with a read-only token, the operator's "Disable trading" was never repeated in a cut-off region, which kept trading.

**Cause.** Tabs share the stored writes, and a submission took over the record before a node had checked its token. One whose `api/deciders` failed also kept the record from its previous owner.

**Fix.** A tab reads its token's role, and refuses a write or Forget with `read_only` before it changes the storage. Nodes still authorize every request.
A submission whose `api/deciders` fails restores the previous record unchanged.

**Cost.** None.

**Test.** The browser tests "a read-only token cannot abort a running switch" and "a submission that cannot list its deciders does not abort a running switch".

**Second case.** An action that got a response during a later submission's failing `api/deciders` still ended with "A later action has replaced this one", although that submission sent no write.
`listDecidersForSetting` owned the record during its request, so `checkNotSuperseded` threw before the record was restored.

**Its fix.** The takeover is marked `isProvisional` until `api/deciders` responds. The running action sends nothing while it is, continues if its own record is restored, and aborts otherwise.
It also aborts, and stays listed, after 35 s, because the later submission's tab may have closed. The cost is that wait, and one more field in the stored record.

**Its tests.** The browser test "a switch completes if its response arrives during a failing api/deciders", and the two after it for a successful and an unanswered `api/deciders`. Their responses are mocked.
