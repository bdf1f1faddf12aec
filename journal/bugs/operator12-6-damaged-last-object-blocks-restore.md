# operator12-6: a damaged object blocked a restore that a missing one did not

- **Found by** a tester, a model, on real processes.
- **How it showed.** A lost region's truncated last segment failed `restore --region`, which takes no time. A truncated last topology failed every whole restore.
- **Cause.** The cuts were chosen from the listings before a replay could find the damage, and only the last topology was read.
- **Fix.** A cell's restore repeats its replays without each lost object, names it, and prints how much log that discards. It still refuses if another shard depends on that. A whole restore warns, and uses an earlier topology with the cluster version in the damaged one's name. Neither skips an object that the store only refuses.
- **Test.** `TestDamagedLastObjectsDoNotBlockARestore`.
- **Cost.** One more replay of the lost shards for each damaged segment.
