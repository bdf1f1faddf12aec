# review4-5: a node without an index refused large batches of searches

**Found by.** A tester, a model.

**How it showed.** Batches whose pages exceeded 4 MiB got `unavailable`.

**Cause.** The relay between nodes kept gRPC's default limit on received messages.

**Fix.** Neither side of the relay has that limit. A message has at most 64 searches, which bounds it.

**Tests.** `TestRelayReceivesABatchOfLargePages`; `relayed_searches_exceed_grpc_limit.py`.

**Cost.** None.
