# Replacing a stalled leader within 100 ms

**Problem.** The score is the worst second of all machines, and shared machines stall by themselves. Followers waited 400 ms and clients 300,
so one stall of over 150 ms failed a run. On three separate machines at a cell's full rate, a stall of 300 ms cost 1,800 to 2,500 ms.

## Detection

A prototype on 959f11a ran one cell with a node stopped for 50 to 1,000 ms every 5 s. The figures are its worst one-second bystander p99 in ms, on a shared machine.

| Option | Result | Verdict |
| --- | --- | --- |
| 959f11a | 451 to 1,212 | |
| A constant timeout of 40 ms | 109 to 188 on separate machines, and over 3,500 elections in the 45 s after the load, when leaders were idle | Rejected |
| Frames announce the next; a margin of 25 ms; a budget of elections | 91 at 52% CPU, 590 at 63% and 2,425 at 71%. A leader that resumed during the election left shards leaderless for 160 to 360 ms, and `stalling` moved all shards to one node | Rejected |
| The same with a majority's verdict, a penalty after each failover, quick retries, and a stall capped in the `stalling` sum | 74 to 121 up to 63% CPU, and 252 at 71% | Chosen |
| That with a constant margin and no penalty | 348 at 71%, with 26 elections instead of 12 | Rejected |
| That without telling clients | 389 | Rejected |
| Clients hedge after 40 ms instead of being told | 244. At 93% CPU and no fault, 147,000 duplicates in 30 s, and requests failed | Rejected |

What the product does differently from that prototype:

- **The promise is 25 ms with a margin of 30,** not 10 and 40. Rounds of up to 20 ms then need no frame of their own. The first version promised 25 ms for a second after any call,
  which made one write cost 44 frames instead of 4; now it takes two cycles with work within 100 ms.
- **A cell without work keeps the timeout of 400 ms.** Nobody waits for it, and so an idle world cannot have a needless election.
- **The margin follows the lateness of the peer's frames as they arrive,** which includes the network and the receiving goroutine, instead of a lateness that the peer reports.
- **A replica with a verdict drops its leader's messages for 60 ms.** Otherwise a leader that resumes between the pre-vote and the vote wins back the voter, learns the candidate's
  term and steps down. That was why a stall about as long as the timeout cost twice its length.
- **Only a stall that a verdict covers is capped in the `stalling` sum.** Capping all of them would need a third retransmission to find a lossy node.
- **Every election starts with quick retries,** also after a kill or a step-down. Two simulator cases failed at first. A verdict on the previous leader restarted a
  campaign that was about to succeed. And a congested node's quick pre-vote succeeded a second late, and deposed the winner; such a node now keeps the long delays.
