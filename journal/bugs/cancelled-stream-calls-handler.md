# Go `StreamEvents` called its handler after a cancellation

**Found by.** A model testing the clients.

**How it showed.** With a slow handler, 105 more calls followed the cancellation and `Close`, for 32 s.

**Cause.** gRPC's `Recv` first returns what is buffered, up to 8 MiB, and the loop never checked its context. `ExportLedger` shares it. The TypeScript
client checks its signal before each message.

**Fix.** The loop checks the context before each batch.

**Cost.** None.

**Test.** `TestCancelledStreamDiscardsItsBufferedBatches`.
