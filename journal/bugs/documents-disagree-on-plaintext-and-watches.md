# Plaintext from another address, a denied token, and what the index serves

**Found by.** A model comparing the documents, and one writing a game from the manual.

**How it showed.** The example configuration promised plaintext only from loopback, but a node looked only at its own address. With a game server's
token, `status` said that no address had answered; the TypeScript example put that token into `SUNREACH_TOKEN`, which the command line reads too.

**Cause.** The listener ignored the remote address, and the admin client reported every failure as silence.

**Fix.** Both addresses must be loopback. `status` and `audit` report the denial, and the example uses `GAME_SERVER_TOKEN`.

**Cost.** A port that is forwarded to loopback with its source address kept needs TLS.

**Tests.** `TestPlaintextIsAcceptedOnlyFromLoopback`, `TestTokenScopeAndRotation`.

The documents also said that no query on derived data crosses the WAN. That cannot hold for a watch of a drop or a closed listing: the index has
neither, a drop's counts must include every completed sale, and an index that lacks a listing cannot tell a closed one from one that it has yet to
receive.
