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

By reading, and not tried: a subject can still make a node hold 256 partly received messages of 4 MiB, and unary responses that it does not read are
bounded only per connection.
