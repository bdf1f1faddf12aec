# U45: a world from before version 4 keeps a key with which any node signs operator tokens

- **Found by** a model that read the manual. It is open.
- **Cause.** All service tokens of such a world are signed with the key that nodes have. It must stay until each service has a new token, which only the operator can give it.
- **Done.** `upgrade finalize` and `status` name the step until the key is retired, and a plain `token rotate` now adds an asymmetric key once the world is finalized.
- **Considered.** Refusing such tokens if they are dated after the finalization does nothing, because a forger chooses the date. Retiring the key at the finalization would stop every game server. Refusing to finalize version 5 until it is retired would withhold that version's fixes of lost data.
- **Test.** `TestFinalizeUpgrade` has the expected failure, and checks that a rotation and a retirement end it.
