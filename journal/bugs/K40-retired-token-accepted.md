# K40: a node with an outdated key file accepted retired tokens unnoticed

**Found by.** A model reading the journal; a model testing operations saw the second case.

**How it showed.** After `token retire`, `status` was healthy although one node had the earlier file. `token retire` without `rotate` printed success
and revoked nothing.

**Cause.** Nothing compared a node's keys with the world's.

**Fix.** A token from the world directory names the oldest key of its ring, and `token retire` renews the operator's. A node that has verified such a
token reports that key, and `status` lists any earlier one as a problem. Only [comparing the nodes](retired-key-unseen-with-earlier-token.md) would miss the likeliest
mistake, a file that was copied nowhere. The node does not drop the keys by itself, because a restart would bring them back silently. `token retire`
fails if there was no earlier key.

**Cost.** One claim in each token, which earlier binaries ignore. They report nothing.

**Tests.** `TestStatusNamesANodeThatAcceptsRetiredTokens`.

Revoking one token, and signing keys that nodes do not hold, are features that nothing promises.
