# fixes13a-2: the Go client dated its keys by an unsure node's lower bound

- **Found by** a tester, a model, on real processes.
- **Symptom.** Beside a demoted node and a clock that was 3 days slow, half of the writes got `key_expired`.
- **Cause.** A node sent its time once the interval had any bounds. The `Date` header, by which the TypeScript and C# clients date keys, had the same condition, in the fourth release too.
- **Fix.** Both headers are sent only while the interval is at most a minute wide. A client then keeps its earlier sample, or its own clock. A limit of 100 ms would leave a device with a wrong clock without a time whenever a cell is congested.
- **Tests.** `TestResponsesHaveTheTimeOfTheCellOnlyIfItCanDateKeys`; `unsure_node_cases.py`.
- **Cost.** Two more clock readings for each HTTP request.
