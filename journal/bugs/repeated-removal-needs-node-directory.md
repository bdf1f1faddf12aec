# A repeated `replace-node` failed if the replaced node's directory had been moved

- **Found by** a model following the operations guide. The second command removed the node, and then failed with "does not exist". Promise OP-5.
- **Cause.** A repetition was told from a mistyped name by the node's `node.toml` in the world directory. `remove-cell` had the same check.
- **Fix.** A removal leaves an empty directory for a node that has none, and the check looks for the directory.
- **Cost.** None.
- **Test.** `TestReplacementIsRepeatableWithoutTheReplacedNodesDirectory`.
