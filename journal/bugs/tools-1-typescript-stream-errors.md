# tools-1, tools-7: a TypeScript stream hid `cursor_expired`, and an aborted export looked complete

**Found by.** A model testing the clients.

**How it showed.** A stream from a pruned cursor yielded empty batches forever. An export under a timeout signal ended normally after 4,000 of 20,000
entries.

**Cause.** An error line counted as unknown, on the assumption that the next connection would get it as an HTTP status; but a node sends a first batch
before it reads. An abort ended every stream quietly.

**Fix.** The error line's detail is classified like a read's. An export without `follow` throws when it is aborted.

**Cost.** A program that aborts such an export must catch the error, or leave its loop with `break`.

**Tests.** "a stream reports a final error that follows its first batch", "aborting an export that has an end is an error"; `tools-1.mjs`,
`tools-7.mjs`.
