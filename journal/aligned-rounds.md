# Rounds from the client to the log

**Problem.** One cell used 2.3 cores at 3,000 writes/s, which is 4 ms of CPU time per node and round. Caches do not survive the pause between two rounds, so each
wake-up fetches its code and data again. Clients sent a message per millisecond on each of three connections, and the log had two writes per round.
