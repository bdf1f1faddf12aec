# A node without a catalog update returned a recorded rejection with the asset `#ID`

- **Found by** a model checking its record of requests against the promises.
- **Symptom.** Just after its region had restarted, a node answered `abandon_key` with the recorded rejection, but with `error.asset = "#100"` instead of the name.
- **Cause.** A node formats a shard's result with its own catalog, and checked that only for the assets of the request.
- **Fix.** A rejection whose asset the node lacks is answered as `unknown`, so the client sends the key again. A refusal would be wrong if that attempt had recorded it.
- **Cost.** Such a write is retried until the node has the update.
- **Test.** `TestRejectionForAnAssetThatTheNodeLacksIsUnknown`.
