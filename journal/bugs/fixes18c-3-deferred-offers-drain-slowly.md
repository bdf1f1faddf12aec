# fixes18c-3: large offers return more slowly after a cut (open)

- **Found by** a tester, a model. 380 trades with remote offers of 250 KB were cancelled during a cut, and then one of 5 KB. Its items arrived 38.9 and 39.4 s after the heal, against 21.3 and 21.2 s on c57a456f.
  With 240 trades it was 24.5 against 13.4 s. The round trip was 250 ms.
- **Cause.** The [deferred lane](U54-player-limits-add-up.md) refills the market channel only to half of its window, and only when an acknowledgement is logged.
- **Why it stays.** Without that lane, every remote purchase between the two shards waits behind those offers, for the whole 21 s. Now only other offers of over 4 KiB do.
- **Not tried.** Sending the lane as a channel with a window of its own. The order of one player's trade messages would then need a rule at the receiver.
- **Test.** None, because only a timed run of about 100 MB shows it.
