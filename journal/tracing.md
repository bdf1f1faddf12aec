# Tracing a slow request

**Problem.** In a trial, a buy that was stalled for 1.2 s left no log line. The debug level needed a restart, and gave two lines without any time between them.
The histograms said that some write was slow, not which or where.

## Options

| Option | Result |
| --- | --- |
| A span for each request, with `otelgrpc` and the SDK's sampler | Not built. A sampler decides at the start, when nobody knows that a request will be slow. A batch stream is one RPC, and the event loop may have no clock or context |
| A list of (stage, time) pairs in each call | Not built. It shows the order of repetitions, but a call that is rerouted at every tick has no bound on its length |
| **A sum for each stage, in 32-bit microseconds** | Chosen. A transition stores the cycle's time, so the loop reads no clock. Spans are laid end to end afterwards, which is exact unless a stage was repeated |
| The caller's trace ID in forwarded calls and messages | Not built: 24 more bytes for each, and only from cluster version 4 |
| **IDs that both nodes already have** | Chosen. A write's key ID is its trace ID. A forwarded call's ID, which starts at a random value on each link, is the ID of the `forward` span. The cost is that a second node is only linked to a caller's trace, and does not know that a request is sampled |
| Stage times in each message between shards | Not built: messages are queued as undecoded batches. A request message already has its key ID, so a leader decodes an entry's requests after a slow commit. Their wait before the proposal is not timed |
| An admin RPC for the threshold and level | Not built. A restart would undo it, and the node already polls its token keys. It now polls `node.toml` |

The server compares a request's age with the threshold, not the router. Only the server knows the caller, the reads that bypass the event loop and the wait for a slow client, and it
runs off the loop. A caller that times out ends its RPC first, which would have hidden the slowest requests, so calls that complete afterwards are reported too.

## Cost

A call has grown by 56 bytes, and a write makes three transitions. Only a machine with 32 cores and a load average near 300 was available, so every `transfer-peak` run (scale 0.01) was invalid for its send lag.

| Measurement | Before | After |
| --- | --- | --- |
| Writes per CPU-second, alternately, with a profiler on some runs | 66,054; 54,450; 65,174; 59,856 | 52,294; 53,943; 58,349; 51,425 |
| The same, with both worlds running at once | 47,728; 59,864; 70,984 | 48,805; 71,806; 73,216 |
| Share of user-space samples in the packages and functions that changed, and in prefetching; one pair of about 18,000 samples each | 4.9% | 6.0% |

The two timings contradict each other, so they show only the noise. The profile suggests about 1% of user CPU, of which the `tracing` package has under 0.1%. It needs a repetition on an idle machine.
