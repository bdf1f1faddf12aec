# A world of one cell could not be recovered from a node whose replacement had begun

- **Found by** a model testing removals. The other two nodes were lost before the successor had data. Every `replace-node --accept-data-loss` failed with "may be unpublished". Promise OP-5.
- **Cause.** `client.toml` omitted departing nodes, so the command never asked the survivor.
- **Fix.** It lists them until their removal.
- **Cost.** None.
- **Test.** `TestCellRecoversFromItsDepartingNode`.
