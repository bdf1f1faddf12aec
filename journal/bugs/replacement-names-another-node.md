# A repeated `replace-node` named any node as the successor

**Found by.** A model testing the operator's tools.

**How it showed.** Repeated with the address of another region's node, the command succeeded and told the operator to start that node. The topology did not change.

**Cause.** Any node at the given address passed for the result of the first command.

**Fix.** That node must be a replacement in the same cell. The check precedes the removal that `--immediately` asks for.
The topology does not record whom a replacement succeeds, so another replacement of the same cell still passes.

**Cost.** None.

**Test.** `TestRepeatedReplacementRejectsTheAddressOfAnotherNode`.
