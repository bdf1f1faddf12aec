# guards-4: 32 requests of a read-only token took a node above 4 GiB

**Found by.** A model testing the input guards.

**How it showed.** 32 concurrent `POST /v1/batch` with 1,390,000 empty writes each.

**Cause.** A decoded message is up to 80 times its encoding, the batch was decoded twice before its limit was checked, and nothing bounded concurrent
decoding. Every bound on a batch stream was per stream, so one token could multiply it by 8,192, and a read of 4 MiB could be sent to every shard.

**Fix.** `SendBatch` checks and keeps the encoding. Requests over 64 KiB are decoded under a node-wide semaphore, with a separate one for `read_only`
tokens. A read has at most 64 KiB. One `read_only` subject has at most 256 streams or incomplete requests per node, which share 128 MiB of requests
and unread responses.

**Cost.** Large JSON batches of game servers are decoded at most 16 MiB at a time. More than 85 Go clients need more than one `read_only` subject.

**Tests.** `TestExcessiveBatchIsNotDecoded` (172 MB allocated for 2 MiB before), `TestLargeBodyWaitsForADecodingSlot`, `TestLargeReadIsNotForwarded`,
`TestReadOnlyTokenHasItsOwnStreamLimit`, `TestReadOnlyStreamsShareOneResponseBound` (360 MiB kept before). `guards-4-batch-decode-memory.py` peaks at
1,022 MiB.

## Incomplete requests and unread responses

**How it showed.** Two leads from reading held in tests. A node waited for a player's message of 4 MiB, although its limit is 64 KiB, and for any number of a `read_only`
subject's up to 256. And it kept each response of an ended call that the client did not read, outside every limit but that of 1,024 RPCs per connection.

**Cause.** gRPC buffers a whole message before the handler sees its size, and queues a response without waiting for the client.

**Fix.** For those two roles the server reads a message's size from gRPC's transport stream first, and gives gRPC each response in a buffer whose release it sees. One subject's
large arriving requests and unread responses share a bound, over gRPC and HTTP. A write's result is never replaced by the refusal.

**Cost.** One more copy of those roles' responses. Their unary calls start only after the client has half-closed. The transport stream's two methods are not gRPC's documented API; the tests fail if they go.

**What remains.** The bounds are per subject, so they add up over many players' tokens. An open stream holds its last response and up to 1 MiB of unread requests, within the limits on streams.

**Tests.** `TestPlayerRequestIsRejectedBeforeItsOversizedMessageArrives`, `TestIncompleteRequestsOfAReadOnlySubjectAreBounded`, `TestIncompleteHTTPBodiesOfAReadOnlySubjectAreBounded`,
`TestUnreadResponsesOfASubjectAreBounded` and `TestUnreadResponsesOfEndedStreamsAreBounded` failed without the fix. The count of unread HTTP responses has no test.
