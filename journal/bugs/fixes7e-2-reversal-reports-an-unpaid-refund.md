# fixes7e-2: before finalization, `drop reverse` reported a refund that it had not made

- **Found by** a tester, a model, on real processes.
- **Symptom.** The sale to a buyer who had moved counted as reversed earlier, with exit status 0. The buyer kept the copy and got nothing.
- **Cause.** The command follows a move at any version. Before version 5 the current ID answers `sale_not_found`, which otherwise means that the sale is reversed.
- **Fix.** After such an answer the command lists the winners again. It names each sale that is not reversed, and fails with the advice to finalize. That needs no version, and is right beside a concurrent reversal too.
- **Test.** `TestReversalBeforeFinalizationReportsAMovedBuyer`.
- **Cost.** One more listing of the winners in that case.
