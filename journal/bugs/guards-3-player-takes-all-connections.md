# guards-3: one player token took every connection of a port

**Found by.** A model testing the input guards.

**How it showed.** With about 5,000 idle connections of one player, a game server got no answer in 40 s.

**Cause.** Any valid token exempted its connection from replacement. A `read_only` token could also take all 8,192 streams of the game servers.

**Fix.** Only a game server's or an operator's token exempts a connection. Any other connection belongs to the subject that used it last. On a full
port a new connection first replaces one beyond a subject's 16 most recent, then an anonymous one, then the least recently used of the rest, so many
tokens together cannot close the port either. A hard limit per player was rejected: behind a proxy one connection carries many players, and nothing
needs closing while the port has room. `read_only` tokens have their own stream slots.

**Cost.** On a port that is full of legitimate players, a new connection closes the least recently used one instead of waiting.

**Tests.** `TestUntrustedOwnerDisplacesOnlyItself`, `TestManyUntrustedOwnersCannotFillThePool`. `guards-3-player-takes-all-connections.py` passes on
both ports with 16,500 connections.
