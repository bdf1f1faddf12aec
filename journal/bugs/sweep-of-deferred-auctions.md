# Replicas diverged when trading was switched on while many auctions were deferred

**Found by** a model reading the code for [draws-3](draws-3-missed-trading-switch.md), and reproduced in the state machine's test world. No release has it.

**Symptom.** With 300 auctions of a drop deferred after downtime, a replica that reloaded during the sweep had another hash than its leader.

**Cause.** The sweep took every suspended auction as not yet updated, and a deferred one stays suspended. A replica that rebuilt the sweep's cache visited those again.

**Fix.** The sweep skips an auction that is suspended only by a deferral, whose end updates it. **Cost.** None. **Test.** `TestSweepOfDeferredAuctionsIsDeterministic`.
