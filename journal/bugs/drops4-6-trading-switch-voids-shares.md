# drops4-6: after "trading off" over the opening, one region took the whole stock

- **Found by** a tester, a model (`trading_switch_voids_region_shares.py`).
- **Cause.** A bucket counted its 2 s in cell time. The same held for a shard that was down at the opening, or heard late of an earlier one.
- **Fix.** From version 5 it counts the drop's open time, from each start of that time.
- **Tried first.** Stopping the reservation whenever trading is off failed `TestEveryPathObeysEveryRestriction`: admitted waiters must be served. So a switch within the 2 s acts as a pause does, and does not prolong them.
- **Test.** `TestRegionKeepsItsShareForTwoSecondsOfOpenTime`. **Cost.** An optional field in a drop's record.
