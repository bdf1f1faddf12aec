# A leader with an uncertain time reveals a hidden drop up to 10 s early (open)

- **Found by** the model that fixed [drop-not-open-after-opening](drop-not-open-after-opening.md), which caused it. Promise DR-6.
- **Cause.** Such a leader refuses a request for a drop whose announcement may have passed. It still rejects one for an unused ID.
- **Why that fix stays.** Without it, requests after the announcement got a final `drop_not_found`. The refusal shows only that an ID is in use.
- **Left to try.** Refuse every hidden or unused ID alike while the time is uncertain. The shard does not know a reader's role, so operators could not read hidden drops meanwhile.
- **Test.** `TestLeaderWithUncertainTimeDoesNotRevealHiddenDrop` is expected to fail.
