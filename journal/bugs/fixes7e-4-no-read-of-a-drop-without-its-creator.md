# fixes7e-4: a player cannot read a drop while its creator is unreachable

- **Found by** a tester, a model, on real processes.
- **Symptom.** `get_drop` with `allow_stale` fails, although the drop sells in the caller's region.
- **Cause.** The fix for drops4-5 removed the region's view, whose counts could go backwards.
- **Fix.** None; this is the price of G6, and the changelog has the upgrade step. An answer with only the terms was rejected: protobuf and JSON read an absent count as 0, which an existing client would show as a decrease.
- **Test.** `TestListOfDropsShowsCountsOnlyFromTheCreator` asserts the refusal's counterpart in lists.
