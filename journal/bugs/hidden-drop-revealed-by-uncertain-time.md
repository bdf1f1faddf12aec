# A leader with an uncertain time revealed a hidden drop's ID up to 10 s early

- **Found by** the model that fixed [drop-not-open-after-opening](drop-not-open-after-opening.md), which caused it. Promise DR-6. No release has it.
- **Symptom.** A model testing drop openings stepped two clocks by 300 ms. For up to 0.4 s, 9 s before the announcement, only the hidden ID got `unavailable`.
- **Cause.** Such a leader refused a request for a drop whose announcement might have passed, but rejected one for an unused ID.
- **Fix.** While any announcement may be due, it refuses all hidden and unused IDs alike, in writes and reads.
- **Not chosen.** Refusing them whenever the time is uncertain. That can last as long as a node is down, and operators could not read hidden drops meanwhile.
- **Cost.** Operators cannot read any hidden drop on such a leader for up to 10 s before an announcement. A player can infer that some announcement is that near, but not its ID.
- **Tests.** `TestLeaderWithUncertainTimeDoesNotRevealHiddenDrop`, `TestLaggingLeaderAnswersAlikeForHiddenAndUnusedIDs`.
