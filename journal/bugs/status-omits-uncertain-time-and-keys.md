# `status` did not name a node that refuses buys, or one whose token keys it cannot check

- **Found by** models testing clocks and key rotation, once each.
- **Cause.** A node did not report that its time is uncertain. A released binary reports no keys, which passed for having no retired one.
- **Fix.** Each is a notice. Neither is a problem: the first is brief at every start, and the second lasts for every upgrade.
- **Cost.** The status field `time_uncertain`.
- **Test.** `TestStatusNamesNodesWithUncertainTimeOrUnreportedKeys`.
