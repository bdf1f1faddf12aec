# review4-3: an unordered listing truncated a restore

- **Found by** a tester, a model.
- **How it showed.** A restore from such a bucket passed its audit with 9 of 171 gold.
- **Cause.** The code relied on the server's order.
- **Fix.** `List` reads all pages and sorts them, and never sends the key of an object as `start-after`. `archive enable` tests listing and deletion.
- **Failed attempt.** The first fix refused an unordered listing. It refused the tests' own server: rclone 1.73 lists by modification time, and continues after the position of the `start-after` key. That had gone unnoticed because segments are uploaded in order.
- **Test.** `TestUnorderedListingIsSorted`, `TestProbeRefusesABucketThatDeletesNothing`, and `TestBucket` against rclone.
- **Cost.** A listing cannot stop early. Pruning, and a restore to an early time, list a shard's whole later log: 173 requests for 48 hours.
