# A Go client that sent no requests never learned of new nodes

- **Found by** a model testing the operator's tools. After `add-cell` and `remove-cell`, `ledger export --follow` and `ledger events` delivered nothing, or failed once the removed nodes were stopped. Promises HI-11, CL-13 and OP-5. 7db0073 has it too.
- **Cause.** The client refreshes its routes when a batch response has a later topology version, and an idle batch stream got no response.
- **Fix.** A node that adopts a topology sends a message on every batch stream. For nodes of earlier releases, a ledger stream also requests a refresh before it reconnects.
- **Cost.** Idle clients also call `GetRoutes` after a change, and so does a client whose ledger stream reconnects.
- **Test.** `TestIdleClientFollowsTopologyChanges`.
