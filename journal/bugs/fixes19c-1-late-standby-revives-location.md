# fixes19c-1: a standby's late upload made a deleted location needed again

- **Found by** a tester, a model, on real processes. It was a regression of [fixes18b-1](fixes18b-1-second-change-hides-location.md).
- **How it showed.** A region was lost while its standby was paused. The location changed, and the previous one was deleted once nothing named it. After the standby had resumed and uploaded, `archive show` named it again, and both restores refused. No data was lost.
- **Cause.** Any later end of a copied shard lowered the horizon to that end, although the copy has the other shards' logs up to its own time.
- **Fix.** An end that precedes the record's time lowers nothing if the current location has a chain to it for that shard and for every shard without a copy. Comparing the times alone is unsafe: the record is renewed after the copy, and a leader may upload to the previous location between the two. After any error the location stays needed.
- **Test.** `TestLocationSchedules` ("late standby"), `TestRandomLocationSchedules`, and `TestLateStandbyKeepsThePreviousLocationUnlessItsCutWasCopied`, which fails if only the times are compared.
- **Cost.** For each shard with such an end, a check of the record finds one chain per shard, in sequence. This was not timed.
