# U55: claims and transfers of large items were charged far less than they cost

**Found by.** A model reading the code.

**How it showed.** A claim of 2,000 moves was charged one unit, and a transfer nothing for its items' attributes.

**Cause.** The charge of a write came only from its bytes.

**Fix.** The shard [measures each command](../measured-costs.md).

**Tests.** `TestCommandsReportWorkThatTheirParametersDoNotShow`, `TestWriteIsChargedForItsEffects`, `TestForwardedCallIsChargedWhatItUsedFromVersion5`, `TestPlayerPaysForCompletedAndAbandonedReads`, `TestPlayerIsLimitedByTheWorkOfItsRequests`.

**Cost.** Two sums of a few counters per command.
