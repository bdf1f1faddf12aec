# Three tests of spare TLS sessions failed on a starved machine

- **Found by** a run of `.ci/run` at a load average of 190. With the test process stopped for 80% of the time, 4 of 40 runs failed.
- **Cause.** The tests healed the link after the first dropped frame, taking it for a dial that had met the cut. It can be a write to the connection that was just closed. The first attempt
  then succeeds, and by design uses no spare session. A slow first attempt of any dial also reports a restored path, which one test counted.
- **Fix.** They wait for a second drop, which only a dial makes. That test counts from the cut, and allows for one slow redial. The product is unchanged.
- **Result.** Under the same stalls, 120 of 120 runs passed. With only the first change one run of 120 needed a handshake, for a reason that was not found.
