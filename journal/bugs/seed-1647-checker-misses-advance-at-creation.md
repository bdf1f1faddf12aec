# Seed 1647: the deadline checker missed a reschedule in an auction's first entry

- **Found by** the simulator, in seeds 1647, 2867 and 3052 at a0d3d406.
- **Symptom.** `long-auction`: a drop's auction of 2.426 s was open after that much open time.
- **Cause.** The checker was wrong, not the system. A shard received a drop and a reschedule that advanced its opening by 3.378 s in one entry. Its auction published the `closes_at` of the first opening and kept it, as docs/drops.md promises, and as it would have with two entries. The checker sees a shard only after each entry, so it never saw the first opening there.
- **Fix.** If the opening changed in the entry that created an auction, and the auction's first `closes_at` is exactly its duration after a later opening with which the creator had announced the drop by then, the checker adds that advance to the deadline. The deadline is still exact in both directions.
- **Rejected.** Trusting the first `closes_at`, or the shard's own record of the replaced opening: either would accept a wrong extension. So did the first fix, which took any opening that any shard had had, even while the drop was hidden.
- **Limit.** If a grace period has raised that first `closes_at`, no opening matches it, and the checker still reports a false `long-auction`. No seed has shown that.
- **Test.** `TestAuctionThatIsCreatedAndAdvancedInOneEntryHasAnExactDeadline`. Its case `kept close` fails without the fix. Five others require a violation: an early close, a late one, an opening that no shard had, one that was replaced before the announcement, and an advance from before the auction's creation.
- **Cost.** None.
