# fixes9c-3: the promise check ended without a verdict after a long chain of moves

- **Found by** a tester, a model, once, with `--seed 990302 --duration 3m --rate 600 --replica-count 5`: "no status in a healthy world".
- **Cause.** The status of a `receipt_redeemed` result names the redeemer's current ID, and takes one round trip for each later move. The nodes answered in 3.2 to 3.6 s, but the check's final phase kept the timeout of 2.5 s that makes requests outlive their callers during faults.
- **Fix.** The reads of the final phase have 30 s.
- **Rejected.** Bounding the product's round trips with the lookup of `keyprobe`. That asks all earlier IDs at once, because an ID stores all of them. An ID stores only one later ID, so a move would have to update every earlier one, with a message to each of their regions.
- **Test.** `TestReadOfTheFinalPhaseHasALongerTimeout`.
- **Cost.** None.
