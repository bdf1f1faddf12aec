# replicas-1: candidates with different topologies amplified their pre-votes

- **Found by** a model, with seed 3065 of `TestRandomFaultsDuringMovesAndReplacements`, whose run grew past 18 GB. It was not shown on real processes.
- **How it showed.** A shard lost its leader in joint consensus just after another topology change, and its voters' messages multiplied.
- **Cause.** Of two crossing pre-votes, the better-placed candidate campaigns again at once. With different placements, each ranks itself first, and answers every pre-vote with several, for the 400 ms of an early election.
- **Fix.** A replica does that at most 8 times until it has a leader again.
- **Test.** `TestCandidatesWithDifferentPlacementsDoNotAmplifyPreVotes` failed before. The random test now fails at 20,000 pending events.
- **Cost.** None.
