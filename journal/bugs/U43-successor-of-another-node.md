# U43: a repeated `replace-node` accepted the successor of another node

- **Found by** the model that fixed [the earlier bug](replacement-names-another-node.md), as a gap in that fix.
- **How it showed.** After two replacements in one cell, the command accepted either successor's address for either node.
- **Cause.** The topology did not record whom a replacement succeeds.
- **Fix.** From cluster version 5 it records the predecessor. If the successor has been replaced itself, any later replacement of a replacement passes. A command that withdraws the successor that it names still succeeds, because that is the documented way to cancel a removal, and it says so.
- **Tests.** `TestOnlyItsOwnSuccessorMaySucceedAReplacedNode`.
- **Cost.** One field in the topology.
