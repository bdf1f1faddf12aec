# Ending the calls of an invalid token

A tester kept admin calls and 8,189 streams open past their token's revocation (guards4-1, guards4-2). The checks were where each handler happened to have one.
The design separates two jobs. Checks at the points of effect, in the wrappers that every interface passes, give the guarantee and depend on no timing. A sweep once a second only frees resources.

| To interrupt a gRPC receive that waits for the client | Verdict |
| --- | --- |
| Cancel the context of a tap handle | By gRPC's source, it then sends `Canceled` itself, so the client does not learn that it needs a token |
| Close the connection | A proxy carries other tokens' calls on it. It is used only for HTTP/1.1 and framed streams, which have one call at a time |
| `WriteStatus` of the transport stream | Chosen. It also ends a blocked send. Like the two methods that bound a request's size, it is not public API |

A timer for each token's expiry was not tried: tokens expire by the cell's time, which can step, and a revocation needs a sweep anyway.

`unauthenticated` says that a request had no effect. So a unary write or admin change that has begun is left to finish, which also lets an operator revoke its own token.
A batch stream that still owes answers after 3 s ends as `unknown`, and an idle one as `unauthenticated`.

| To keep one subject from filling a pool | Verdict |
| --- | --- |
| A fixed part, such as half | Two subjects fill it, and a studio whose servers share a subject loses half of its capacity |
| Three quarters of what the others leave free | Chosen. A lone subject keeps most of the pool, and filling 8,192 streams takes eight subjects |

The two limits that make callers wait, decoding and status totals, are held only while the node computes, and stay first come, first served.
