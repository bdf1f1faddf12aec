# fixes15b-1: during a cut, idle watches of remote listings delayed local writes

- **Found by** a tester, a model, of [the fix that caused it](fixes14a-2-idle-watches-delay-shared-reads.md). Beside 8,000 such watches on a node with two processors and no index, mints had a p99 of 312 to 519 ms, against 70 on c57a456f.
- **Cause.** The pool of remote reads is large because they wait for the WAN. During a cut they fail at once, and each becomes a call to an index node, so thousands of those ran together.
- **Fix.** At most 256 such calls run, about as many as the pool admitted before.
- **fixes16b-1.** Another tester cut the node's cell off, and watches waited 14 s, because each queued call still asked the peers of its arrival. It now takes the current ones after its wait, which left 6 s against 3 on c57a456f.
  So the relay's timeout of 1.55 s includes the wait, which may take half of it. The other half is what a call needs to declare the peers silent; with less, a full queue would never get a substitute.
  `relay_queue_delays_watches.py` then had at most 2.8 s, and no error after the fifth second. c57a456f had 3.0 s, and errors throughout (one run each).
  That alone also failed 1,346 of 193,000 relays behind peers that answered, in one of two runs of fixes15b-1's script at a load average of 90. So the wait repeats, up to four times in all, while a peer answers.
- **Cost.** A watch whose relay waits for 775 ms behind silent peers, or 3.1 s behind busy ones, gets the owner's error, which the clients retry.
- **Test.** `TestRelaysOfWatchesAreBounded`, `TestRelayOfAWatchWaitsLongerWhileAPeerAnswers`.
