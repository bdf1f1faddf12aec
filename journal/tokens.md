# Client tokens

Every request needs a scoped, expiring token, and a batched write has about a microsecond to spend at the API.

| Signature | Verification (prototype, before this code) | Who can issue |
| --- | --- | --- |
| Ed25519 | 75 µs | Only the holder of the private key |
| HMAC-SHA256 | 8.6 µs | Every node |

Public keys on nodes looked safer, until player tokens: a game server has to get one for each login. Either every game
server holds a signing key, and can then make operator tokens too unless keys are scoped, or nodes sign on request and hold
a private key anyway. A node can already forge any replicated write, so the shared secret gives it little more. HMAC it is,
and the faster check matters for millions of distinct player tokens, which a cache serves poorly.

Version 4 takes both. A key has an Ed25519 pair for service tokens, which are few and cached, and a secret that is valid only for player tokens.
So a stolen node directory no longer gives an operator's token, and no request costs more.

A stream verifies its signature once. Each message then checks the expiry and that the key is still in the ring, which is
a clock read and a short comparison. Ending a batch stream at expiry would make its outstanding writes unknown every hour,
so the node answers new requests with `unauthenticated`, sets `draining`, and finishes the old ones, [for a few seconds](open-calls.md).

A node signs a player token with the key of the caller's own token, not with the active key. During a rotation some nodes
do not have the new key yet, and this way retiring a key also revokes what was issued under it.

## Revocation

| Option | Verdict |
| --- | --- |
| A setting in every shard, like a switch | It needs a leader in the region, and a restarted node knows nothing until a replica has loaded |
| A list in the key file | The operator must copy it to 600 machines during an incident |
| A set that only grows, spread with the pings and saved beside the topology | Chosen. It needs no order, so it needs no log |

An entry is dropped once it had expired a day before the set's latest revocation. Dropping it by the node's clock would make two nodes send it back and forth.
A token's ID is the hash of its signed part, so tokens of earlier releases have one too. A principal remembers the last set that did not include it, so a request pays two atomic loads.

## Where the checks are

grpc-gateway's in-process mode skips interceptors, so HTTP would have needed a second table of permissions by route. The
gateway instead calls the gRPC handlers through a small in-process connection, and one interceptor covers all interfaces.
It confines a player token by the request's `player` field, whatever the RPC, so a new RPC cannot forget to.

The first version authenticated HTTP only in that interceptor, after the gateway had parsed up to 4 MiB of JSON. It now also
checks before reading the body. The authorization test found another flaw: a stream that was denied answered with the
gateway's error format instead of ours.

## What a player token reads

A model that used the product as a new integrator read an operator's name and the reason `suspected_rmt_case_77` with a player token. `redactResponse` now filters every unary response and stream message for that role.
An entry recorded its caller's subject but not its role, so an operator's grant looked like a game server's loot.

| Option | Verdict |
| --- | --- |
| Hide every reason that a caller supplied | It covers old entries, but breaks each client that shows `loot` or `craft` in a player's history |
| Hide only the reasons of compensations and of `operator` entries | No format changes, but `player grant --reason` still leaks |
| Also mark an operator's reason in the ledger, from version 4 | Chosen. The mark is an entry's last unused flag, so it takes no space |

Entries from before version 4 have no mark, so [the trail is asked](bugs/defaults-5-old-operator-reason.md).
