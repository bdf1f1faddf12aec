# handover-1 to handover-3: a shard took other regions' outages for the time for which trading was off

**Found by** a model testing the fix of [draws-3](draws-3-missed-trading-switch.md). The two extensions were regressions of that fix; no release has them.

**Symptom.** A region that had missed "trading on" extended another's auction by 20 s, and a bid won 14 s after the close. With one region's clocks 20 s fast, a deadline moved by 10 s.
If a nearer region had been down too, an auction was sold while trading was off.

**Cause.** A response had the responder's own outages, which run from one arrival of the switch to the next, by its own clock. The requester added their union, in the order of arrival.

**Fix**, from version 3, for drops too. Each shard keeps the last 128 changes of the trading switch, superseded ones too, and a response has those. A shard dates a change by the age of its timestamp,
and derives the outages from the merged changes. It adds an outage without an end only after the last response or the timeout, since another region may know its end.
The order of arrival stopped mattering with [pauses-2](pauses-1-action-after-missed-outage.md).

**Failed attempt.** A model reviewing the first form of this fix found two more extensions. After the timeout, any one response counted as the whole history: 30 s instead of 2 s.
The shard now remembers which regions have yet to answer. An "off" that arrived after the upgrade had no end if its "on" had arrived before, so every later downtime was added. The upgrade now records the switch's value.

**Cost.** Up to 128 changes in a record and in each such message.

**Limits.** One was [outage-end-after-timeout](outage-end-after-timeout.md), and the other is [open](outage-misdated-by-clock-step.md).
An age is exact only while the lead of timestamps is constant. If the fastest clocks step, or are themselves down, between a missed change and the response, the change is misdated by up to their error.

**Tests.** `TestRegionThatMissedTradingOnExtendsNoAuction`, `TestFastClocksOfAnotherRegionMoveNoDeadline`, `TestResponsesAfterTimeoutAddOnlyTheOutage` and `TestSwitchSupersededBeforeUpgradeExtendsNoAuction` fail without the fix.
`TestRegionThatHeardOfOutageLateShortensNoAuction`, of the third symptom, already passed before it.

The tester's scripts were lost, so the cases were rewritten on real processes. An outage of 3.4 s whose end one region had missed added 19.6 s, and a late bid was accepted. With one region 20 s fast
(a build with an offset in `time.Now`), an outage of 8 s before the auction added 8 s, and one during the downtime 16 s. With the fix each is within 0.1 s. The third symptom showed on neither build.
