# guards-2: a batch stream went silent after 1.98M redirected keys

**Found by.** A model testing the input guards.

**How it showed.** A stream of mints with upper-case UUIDs got no response or heartbeat after 1,976,000 writes.

**Cause.** The stream added the length of a command to its outstanding bytes, and subtracted the length that the command had at its completion. A key
redirect shortens it by 17 bytes, so the count leaked until the reader waited forever.

**Fix.** The call records what was reserved for it, and exactly that is released. This also covers keys that are not in NFC.

**Cost.** 8 bytes per call.

**Tests.** `TestStreamReleasesTheSizeOfAReplacedCommand` stalled at the ninth message without the fix. `guards-2-batch-stream-hangs.py` gets all
2,100,000 responses.
