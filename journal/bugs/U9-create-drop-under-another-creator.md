# U9: a `create_drop` that is retried under another creator creates a second drop

- **Found by** a model that read the docs. **Open.** `TestCreationThatIsRetriedUnderAnotherPlayerCreatesOneDrop` is the expected failure.
- **Cause.** A key belongs to one player, and its ID is a hash of both.
- **Why it stays.** While the first creator is down, no shard can know whether it has executed the key, so an exact answer is a refusal, and then no drop could be created. `drop create` therefore never changes the creator of a given key by itself, and the docs no longer suggest it.
- **Not tried.** A hash of the key alone in the command and the definition would catch a retry once the first drop's broadcast has arrived.
