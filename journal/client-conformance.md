# A third client, and one suite for all

**Problem.** Most game servers are in C#, and had no client. The Go and TypeScript clients each had their own tests, so the same defect was found and fixed twice, or fixed in only one.

## The C# client

| Option | Result |
| --- | --- |
| gRPC, with Grpc.Net.Client and Google.Protobuf | Not built. The project's builds have no NuGet source, and the client must also run in Unity |
| HTTP/JSON, with messages from a protoc plugin of our own | Chosen. One assembly without dependencies or reflection. It costs a small JSON codec, and the plugin fails on a field type that it lacks |

The plugin first stored a oneof as one reference, and found its member by type. Two members of one type, or a scalar, would have been confused, so it stores the field number.

## The suite

A case drives each client through a process that reads commands, on a real world behind TCP proxies. Responses that a real world cannot give on demand stay in each client's unit tests.

The C# client was written before the fixes that the other two got for cluster version 3. It passed the 23 first cases, and failed five of the six that were made from those fixes:

| Case | The client before |
| --- | --- |
| `AbandonKeyNeedsAKey` | Generated a key, and reported `key_abandoned` for a write that could still execute |
| `CancelledCallsLeaveASilentNode` | Stayed on a paused node, because only a call's own timer measured silence |
| `RetriedWatchSendsItsRemainingWait` | Sent the whole wait again, and timed out |
| `StreamRenewsItsToken` | Ended with `unauthenticated` |
| `StreamLeavesANodeThatMissesARegion` | Stayed on a node that might be isolated |
| `CancelledExportFails` | Passed |

**What failed.** The watch's case first counted the requests that carried the whole wait. That failed for correct clients: Go appends a field that overrides the first,
and on .NET and Mono the count rose too, probably because `HttpClient` repeats a GET by itself after a reset. It now checks that the watch succeeds within its timeout.

Three cases assumed that a call with a timeout of 1 to 3 s had time to send or to retry. They now double the timeout until it had. The suite passed on two cores of a machine with a load average of 99, in 173 s.
