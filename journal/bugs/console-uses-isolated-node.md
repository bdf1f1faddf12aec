# One isolated node stopped the console's reads and controls

**Found by.** A model testing the clients.

**How it showed.** With `europe-1-a` cut off from the other nodes, 0 of 60 requests succeeded, the trading switch included.

**Cause.** The console took the first node that answered `GetWorld`, which needs no peer.

**Fix.** It reads the first message of a batch stream, as the Go client does, and uses an impaired or draining node only if no other answers.

**Cost.** One more round trip to a node for each request of the page.

**Test.** `TestConsoleAvoidsAnIsolatedNode`.
