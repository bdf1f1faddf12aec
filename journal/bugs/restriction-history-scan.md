# Many bindings or freezes stalled a shard that had overdue listings

- **Found by** a model testing deadlines on real processes. A regression of [restriction-during-deferred-close](restriction-during-deferred-close.md).
- **Symptom.** 90,000 listings expired together while an update bound 40,000 other assets. Bystanders' writes took 1 to 3 s, for about 10 s. Freezes during the region's downtime did the same.
- **Cause.** Each close scanned every change since its deadline, three or four times, in the event loop.
- **Fix.** The history has an index by player or asset, which is rebuilt on load. One run of each, on a shared machine:

  | Trigger | Worst latency before | After |
  | --- | --- | --- |
  | 40,000 bindings | 2,816 ms | 282 ms, in the second of the update |
  | 38,400 freezes and unfreezes during a pause | 1,207 ms | 107 ms |

- **Cost.** A second copy of each retained change in memory. No format changes.
- **Test.** `TestRestrictionLookupVisitsOnlyChangesOfItsSubject`.
