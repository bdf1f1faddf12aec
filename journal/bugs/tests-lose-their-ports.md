# A test lost the ports of its stopped world

- **Found by** a run of `.ci/run`: `TestRestoreToTimestamp` could not start its restored world, because another test had locked the block of ports.
- **Cause.** A cluster locked its block only while it ran, and every test drew blocks from the same 80. The same gap was in each restart of `sunreach dev`, in each restore to the
  original addresses, and between the release of reserved machines and the start of their world. Three more cases had other ports:
  - The port of a killed `servertest` node, of a restarted transport, and of the benchmark's coordinator went back to the kernel, which could give it to another test.
  - The TypeScript test drew ports from 20,000 to 30,000, which is in the ephemeral range of some hosts, and restarts a node.
  - The WAN emulator closed its listeners without a shutdown, so a child process between its fork and its exec could keep one listening.
- **Fix.** A test reserves a block from 2000 to 6999 until it ends (`clustertest.ReservePorts`), and passes it as the world's first port. `clustertest.Start` does that for every world that has a directory, and so does `startDev`.
  No release allocates from that range unless told to, so the old binaries that tests start need no change. `porttest.Listen` keeps an ephemeral port bound after its listener has closed.
- **Rejected.** A second lock in each random block: released binaries would not honour it, and `dev` would need a flag to enter a reserved block.
- **Users.** `sunreach dev` starts at port 7400, and `bench` and `demo` draw from 8000 to 15999, so they do not take the ports of a stopped world with the default `--port`. That is unchanged.
- **Tests.** `TestStoppedWorldOfATestKeepsItsPorts`, `TestPortStaysBoundAfterItsListenerCloses`.
- **Cost.** At most 50 blocks are reserved at a time; a further test waits.
