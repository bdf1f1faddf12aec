# clients-8, clients-9: the TypeScript client mishandled both kinds of token

**Found by.** A model testing the clients; the last two by a model comparing the clients.

**How it showed.** `getLeaderboard` waited for the session's token. A stream threw `unauthenticated` without asking the token function again. A
malformed consistency token threw a `SyntaxError`. A burst of `issuePlayerToken` calls opened one connection each.

**Cause.** The session added its token to every request with that field, and streams had no retry rule of their own.

**Fix.** A leaderboard gets only the request's token, and a malformed one goes to the node. A stream retries once after `unauthenticated`, again after
each successful connection. At most 64 calls that cannot be batched run at once.

**Tests.** "a leaderboard gets only the request's token", "a stream asks a token function once more", "concurrent token requests are bounded";
`typescript_leaderboard_token.mjs`, `typescript_stream_token.mjs`.
