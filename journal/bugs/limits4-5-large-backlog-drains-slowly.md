# limits4-5: a large backlog drained slowly on a free link

- **Found by** a tester, a model, on real processes.
- **Symptom.** After a heal, 120 MB of transfers between two shards took 45 s, against the promised 30 s.
- **Cause.** The floor of a backlog's window, which should drain it in 15 s, was capped at 512 KiB with the window itself. The floor also multiplied the count of messages by the size of the latest ones.
- **Fix.** The outbox counts each channel's bytes, and the floor follows them, up to 8 MiB. Raising the cap alone was rejected: a few large messages ahead of many small ones would have opened the window far too wide on a congested link. Cost: a receiver may queue 8 MiB for a channel whose sender holds 480 MB. A larger backlog of one channel still takes over 15 s, and one of about 1 GB over 30 s.
- **Test.** `TestBacklogOfLargeMessagesDrainsInTime`, `TestBacklogOfMixedSizesYieldsToAQueue`, `TestOutboxMatchesModel`.
