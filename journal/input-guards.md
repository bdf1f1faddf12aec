# Input guards

## The problem

Any caller could stop a node. A read-only token could make it parse a catalog whose key had a million parts, which overflowed the stack.
A gRPC write without a token was decoded before the interceptor ran: 2 MB of empty amounts allocated 150 MB. Idle connections took
every file descriptor, after which the store could not open a file.

## Admission before decoding

| Option | Result |
| --- | --- |
| A unary interceptor | What we had. It runs after the message is read and decoded |
| gRPC's tap handle | Runs before the message is read, but has no hook at the end of the RPC, which a player's concurrency limit needs. Kept only for RPCs without a token, because its context is the only one that ends a blocked receive |
| Wrapping each method's handler | Chosen. The handler receives the function that reads the message |

The generated HTTP handlers name their RPC only once they are running, and skip the query parser on a POST and on a GET without query
fields. A strict parser therefore missed those routes. A middleware now takes each route's RPC and parameters from the OpenAPI document.
We also wrote checks for text after the JSON body and for a parameter in two spellings. The test on the old code showed that the gateway
already had both, and they were removed.

## JSON and parameters

| Report | Wrong answer | Cause |
| --- | --- | --- |
| reports-8 | A listing ID that a client had rounded to a double bought another listing | protojson accepts any literal whose value is an integer |
| reports-12 | Lua's `[]` for an empty operation got `proto: syntax error (line 1:N)` | Its errors have a position, and often no field |
| Found by reading | `/v1/listings/011` read listing 9 | The gateway parses a path's integers with Go's prefixes |

All three are now in `translation/jsoninput`. protojson still decodes, and judges every scalar. Only after its failure, or if a cheap scan finds a large floating-point literal,
does a walk along the schema look for the field. The walk needs the schema, because `"1e18"` is a valid reason or key. A fuzz test checks that both agree; 179,000 inputs found no difference.

- Our own decoder was rejected, because it would repeat protojson's rules. So was walking every request, which would decode each one twice.
- 2^53 itself is refused too, because 2^53 + 1 rounds to it.
- An earlier binary may have executed such a write, so `/v1/write` still returns its recorded result. A batch with one is refused whole, like one with any other fault in its JSON.
- A rounded ID that is printed as plain digits cannot be detected here. New IDs are odd for that reason, and no such double is.

## Connections

A plain cap protects the descriptors, but lets idle connections keep every client out. So a full port closes its oldest connection
that has not authenticated. Without a grace period, the burst queued behind a real client would replace it during its handshake. A long one makes the
client wait behind the backlog: the port accepts only its capacity per grace period. Client ports use 100 ms, and the peer port 1 s,
because a handshake between regions takes three round trips. Neither value was tuned.

## TOML

The decoder recurses per key part, searches all earlier keys for each key, and in strict mode formats each unknown key against the whole
document: one unknown column in 2,000 rows (54 KB) allocated 315 MB. Decoding prefixes of doubling size would still be quadratic when the first
unknown key is in the middle. So one pass over the library's syntax tree checks depth, key count and unknown keys, and the
decoder runs without its strict mode. `FuzzDecode` compares the two.

## A browser's own retries

Chromium resends a POST when a reused connection closes before the response, and `fetch` shows only the second answer. A node cannot
recognize the copy, which may reach another node through a proxy. So outside Node.js every answer that depends on the moment, a refusal or
`unauthenticated`, is unknown for a write. The cost is that a real refusal is also unknown there; `lastAttemptDetail` keeps its code.

## The console's keys

Keeping a key until its result arrives stops a double payment, but replays an old result for a switch that has since been reversed. A new key
for each action lets a delayed older write land last. Resending the older write first would execute something that the operator
no longer wants. So a setting is first sent under the older key: either it executes, and the older write never can, or the key is used, and
the setting is sent again under a new one.

## Fuzzing

Each fuzz test ran for 5 to 40 s on two or three cores. Two failed, both on a deliberate stop that their oracles did not recognize: at an
operation or message kind of a later binary, and at a malformed message from a peer. Nothing else failed. Runs this short show little about deep inputs.
