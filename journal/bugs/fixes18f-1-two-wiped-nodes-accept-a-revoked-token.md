# fixes18f-1: two wiped nodes of a cell accept a revoked token (open)

- **Found by** a tester, a model. c57a456f has it too, and also with one wiped node. Two lost disks in a cell are outside the fault model.
- **How it shows.** The token obtained player tokens for up to 80 ms, or for as long as the two nodes heard no other. Mints and reads were refused.
- **Cause.** A wiped node [awaits one ping of its cell](operator17-1-restored-region-accepts-revoked-tokens.md), and the other wiped node's counts.
- **Considered, not built.** A ping does not say that its sender awaits one too, and the nodes of an added cell all start empty, so they would wait for each other.
  Writing each revocation into `nodes/NAME/` of the world directory would race with a node that runs there.
- **Test.** `TestTwoWipedNodesRefuseARevokedToken` is the expected failure.
