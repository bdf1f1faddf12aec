# A node with a slow disk could keep a shard without ever being found slow

- **Found by** `TestLeadershipSettlesWithEveryCombinationOfDisks`, once a change of the stall detector had shifted its timing.
- **How it showed.** A node whose log writes had just begun to take 120 ms won a handover that was already in progress, and led that shard for 23 s.
- **Cause.** After a disk stall a node counts no slow window until it has caught up, on the assumption that it leads nothing. With a disk that stays slow it catches up only by chance.
- **Fix.** The windows count while it leads a shard. It now hands over after 0.7 s.
- **Test.** That one, with the disks "fast, nearly full, 120ms" and seed 1. **Cost:** none.
