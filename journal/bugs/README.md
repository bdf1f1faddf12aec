# Bugs

How each was found, its cause, and the fixes that were tried. [known-issues.md](../../docs/known-issues.md) lists the open ones. A new bug of a shared cause gets a row in that cause's [design file](../README.md).

## The console

- [browser-1: an undecided switch undid a later one while timestamps advanced at half speed](browser-1-console-expiry-at-half-speed.md)
- [browser-2: a refused repetition behind a cut blocked later controls of the drop](browser-2-console-refusal-blocks-drop-controls.md)
- [browser-3: the price history named the wrong region as incomplete](browser-3-console-prices-name-wrong-region.md)
- [connectors-1: the console could not stop a drop that its first region lacked](connectors-1-console-reads-drop-in-one-region.md)
- [connectors-2: a cancellation skipped a selling region after another's refusal](connectors-2-console-repetition-stops-at-refusal.md)
- [connectors-3: the inventory showed a draw's entry twice](connectors-3-console-shows-draw-entry-twice.md)
- [connectors-4: "Not confirmed" named a region that had cancelled the drop](connectors-4-console-stopped-region-unconfirmed.md)
- [connectors-5: a switch whose first request was delayed undid a later one](connectors-5-console-delayed-switch-undoes-later.md)
- [The console asked for a retry of a completed write](console-asks-to-retry-completed-write.md)
- [The console could not cancel a listing behind a cut](console-cannot-cancel-listing-behind-cut.md)
- [The console expired a write by the clock of a region that refused the later one](console-expiry-by-refusing-region.md)
- [The console counted a repetition after a drop's announcement as a confirmation](console-omits-late-region.md)
- [The console's price history was not marked as incomplete when seen from a dead region](console-prices-of-dead-region.md)
- [The console could remove the token of a link that was just opened](console-removes-linked-token.md)
- [The console stopped polling, without a stale mark, after a cancelled reload](console-stops-polling-after-cancelled-reload.md)
- [One isolated node stopped the console's reads and controls](console-uses-isolated-node.md)
- [K23, K24: the console showed partial or stale figures as if they were complete](K23-K24-console-unmarked-figures.md)
- [K60: the console's redraw, its advice and its input](K60-console-input-and-redraw.md)
- [libraries-1: a confirmation dialog made a console window overwrite another window's key](libraries-1-console-stale-storage-after-dialog.md)
- [libraries-2: a pending reschedule executed after the console's "Done" for a later action](libraries-2-console-key-conflict-on-pending-write.md)
- [libraries-3: the console could not pause a drop while its creator had no quorum](libraries-3-console-pause-without-creator-quorum.md)
- [libraries-4: the console reported a replayed freeze as done](libraries-4-console-freeze-replayed-by-spelling.md)
- [libraries-5: Forget deleted a later action than the one that its dialog named](libraries-5-console-forget-deletes-later-action.md)
- [lookups-1: a confirmed console write was not stored while the next dialog was open](lookups-1-console-write-unstored-during-next-dialog.md)
- [panels-1: a pause waited 13.5 s for each region that lacked the drop](panels-1-console-waits-for-own-refusals.md)
- [panels-2: a read-only tab aborted the operator's running switch](panels-2-console-read-only-tab-aborts-switch.md)
- [panels-3: a third region's fast clocks dropped an undecided repetition](panels-3-console-expiry-by-cut-off-region.md)
- [panels-4: a late response deleted a later submission's key](panels-4-console-late-response-deletes-key.md)
- [panels-5: a double click on Retry executed another row](panels-5-console-double-click-retries-other-row.md)
- [The console's undecided "Disable trading" executed after its later "Enable trading"](sdk-1-console-undecided-switch-executes-late.md)
- [sdk-2: the console's list of drops ignored `missing_regions`](sdk-2-console-drop-list-ignores-missing-regions.md)
- [windows-1: the same values paid twice if the earlier write completed during the confirmation](windows-1-console-same-values-during-dialog.md)
- [windows-2: a console switch did not move to the next region after `region_unreachable`](windows-2-console-switch-stays-in-unreachable-region.md)
- [windows-3: after a dialog a console window saw only the first of another window's changes](windows-3-console-partial-storage-refresh.md)

## Tests and checks

- [Tests that changed after 7db0073](changed-tests.md)
- [The checker blamed a blocked key's second payload](checker-blocked-receipt-payloads.md)
- [The checker called a buyer ineligible whose asset came from a blocked mint](checker-missed-grant-of-blocked-mint.md)
- [The WAN emulator ran out of file descriptors when it was short of CPU](emulator-forwards-abandoned-connections.md)
- [K63: the checker excused wrongly returned transfers](K63-checker-allowances.md)
- [K64: the history checker's allowances](K64-checker-limits.md)
- [K66: two fuzz tests were loosened after they failed](K66-fuzz-oracles.md)
- [Tests that changed with cluster version 4: a second reading](changed-tests.md)
- [K67, K71: a loosened bound, and tests that CI did not run](K67-K71-tests-not-run.md)
- [K68: the overload benchmark was weakened](K68-overload-figures.md)
- [K69: what the simulator does not cover](K69-simulator-limits.md)
- [K72: `TestUpgradeRollBackAndFinalize` failed once in CI](K72-upgrade-test-failure.md)
- [K73: mutants of `drop` that no test killed](K73-drop-mutants.md)
- [K73: two mutants of the holdings rules survived](K73-holdings-mutants.md)
- [K73: surviving mutants in replication](K73-replication-mutants.md)
- [K74, K75: what was never run](K74-K75-not-measured.md)
- [A test's cluster could not lock the ports that it had just released](lab-port-held-by-a-forked-child.md)
- [A test's backend shared one response between calls](mock-shares-a-response.md)
- [Three tests of spare TLS sessions failed on a starved machine](spare-session-tests-flaky.md)
- [Tests in virtual time could crash the race detector](synctest-crashes-the-race-detector.md)
- [Not reproduced: old nodes stalled during an upgrade from 7db0073](upgrade-stall-not-reproduced.md)

## Pauses, outages and deadlines

- [actions-1: a superseded pause counted past a close, so a cancellation refunded a won auction](actions-1-pause-past-close.md)
- [actions-2: two pauses through one region and a third through another lost the superseded period](actions-2-repeated-superseded-pause.md)
- [actions-3: a resumption that knows of two concurrent pauses carries only the later one](actions-3-resumption-after-concurrent-pauses.md)
- [actions-4: after a repeated pause, a resumption during the sync refuses bids and entries for the remaining time](actions-4-resumption-during-sync.md)
- [actions-5: after a repeated pause, a resumption or cancellation during a second downtime sells the auction](actions-5-action-during-second-downtime.md)
- [Two leads about unconfirmed regions (no promise broken)](actions-in-unconfirmed-regions.md)
- [cancellation-dated-before-close: a cancellation after an auction's close refunded its winner](cancellation-dated-before-close.md)
- [A cancellation made a postponed drop public in a region that had confirmed both](cancellation-publishes-postponed-drop.md)
- [Moving corrupt-N away did not resume the rebuild (copies-3)](copies-3-moved-directory-still-pauses.md)
- [draws-1, draws-2: a drop that arrived late with its reschedule lost its auction or its entry window](draws-1-late-drop-with-reschedule.md)
- [draws-4, record-1, record-3: a missed pause added too much time](draws-4-missed-time.md)
- [drops-13, K11, core-8: a region that missed a pause or a postponement closed at the old time](drops-13-missed-pause.md)
- [drops-7: a late postponement was confirmed although a region had sold](drops-7-late-postponement.md)
- [engine-2: a full history evicted the resumption that ended a concurrent pause](engine-2-recent-resumption-evicted.md)
- [followup-1: a concurrent pause counted twice after 32 later pauses](followup-1-concurrent-pause-counts-twice.md)
- [followup-2: repetitions of both kinds evicted the first of 25 missed pauses](followup-2-repetitions-evict-a-pause.md)
- [An outage of the Go client's GetToken still gave two final errors](go-get-token-outage-fails-connect-and-sent-calls.md)
- [K15: bidders were blocked for another time than their auction](K15-blocked-time-of-other-regions.md)
- [A reschedule that arrived late removed an auction's blocked time](late-reschedule-removes-blocked-time.md)
- [Dating late actions by a measured offset between cells (reverted)](measured-offsets-reverted.md)
- [A region that missed a postponement or a cancellation kept an unannounced drop public](missed-control-leaves-drop-announced.md)
- [pause-added-twice-at-finalization: a draw that was paused during `upgrade finalize` got the pause twice](pause-added-twice-at-finalization.md)
- [pause-added-twice: with fast clocks and a cut, a part of a pause is added twice](pause-added-twice.md)
- [pause-awaits-timeout-after-response: a resumed auction refuses bids for its remaining time](pause-awaits-timeout-after-response.md)
- [pause-ended-twice: of two concurrent resumptions, the later one can end a pause](pause-ended-twice.md)
- [pause-ends-dated-differently: a missed pause added no time if only one of its actions had a lead](pause-ends-dated-differently.md)
- [pause-evicted-by-pauses: 128 repeated pauses evict the start of a missed pause](pause-evicted-by-pauses.md)
- [pause-evicted-by-resumptions: 128 resumptions evict a missed pause](pause-evicted-by-resumptions.md)
- [pause-final-at-first-response: a pause of 2 s extends an auction by 20 s](pause-final-at-first-response.md)
- [pause-in-future: a missed pause of a region with fast clocks adds no time](pause-in-future.md)
- [pauses-2: `drop close` and `drop cancel` omit a region that announced the drop and sold a copy](pauses-2-close-omits-announcing-region.md)
- [pauses-3: the latency of `get_drop` showed a player an unannounced drop](pauses-3-latency-of-unannounced-drop.md)
- [pauses-6: a draw of one region was decided at that region's restart, while trading was off](pauses-6-seed-before-sync.md)
- [pauses-7: an auction closed 10 s early in a region that missed two pauses and a trading outage](pauses-7-merged-pauses.md)
- [repeated-pause-added-twice: a pause that two regions repeated over 128 times was partly added twice](repeated-pause-added-twice.md)
- [resume-before-pause: a resumption by a region that has not heard of the pause loses the pause](resume-before-pause.md)
- [sales-1: a pause by a region that had missed an earlier opening added no time elsewhere](sales-1-pause-before-outdated-opening.md)
- [sales-2: a paused auction that learned of an earlier opening late got that delay twice](sales-2-late-opening-counted-twice.md)
- [sales-3: `drop cancel` did not name a region that had missed a postponement and announced the drop](sales-3-cancel-omits-announced-region.md)
- [sales-4: `drop cancel` names regions that executed it long before their `announces_at`](sales-4-cancel-names-postponed-regions.md)
- [switches-2: a repeated pause or cancellation sold an auction that the first had stopped](switches-2-superseded-action.md)
- [switches-3: a cancellation refunds a won auction if "on" arrives after the timeout](switches-3-cancellation-before-outage-end.md)

## Clocks and cell time

- [Auctions closed 9 s early with one fast clock and a dead node](auctions-close-early-with-fast-clock-and-dead-node.md)
- [A region with fast clocks bought out another region's auctions before the opening](auctions-sold-before-opening-after-clock-step.md)
- [During a cut, `backup` and `audit` failed if two cells' times were over 30 s apart](backup-fails-while-cells-times-differ.md)
- [buys-refused-after-small-clock-steps: a node refuses buys while its clock steps back, and forward in small steps](buys-refused-after-small-clock-steps.md)
- [A node refused buys for as long as its clock stepped back and forth](buys-refused-while-clock-alternates.md)
- [A node whose clock was just under 100 ms slow refused buys indefinitely](buys-refused-with-slightly-slow-clock.md)
- [catalog-2: the update of a large catalog silently undid a concurrent one](catalog-2-partial-update-undoes-another.md)
- [`clock accept` skipped a departing node](clock-accept-skips-departing-node.md)
- [Two clocks that were wrong one after the other formed a majority](clock-samples-form-majority.md)
- [One request that timed out ended a rolling restart or a topology command](command-fails-after-one-timeout.md)
- [core-1: one wrong clock cut its node off through TLS](core-1-peer-tls-clock.md)
- [core-2: one slow clock became the cell's time](core-2-one-clock-sets-cell-time.md)
- [Four defects of the check of a starting cell's date](date-check-regressions.md)
- [A network delay set the cell's time back](delay-sets-cell-time-back.md)
- [A node that started with a slow clock recorded its cell's downtime as a step](downtime-recorded-as-clock-step.md)
- [A shard without a recent entry hid a drop whose announcement had passed](drop-hidden-by-stale-time.md)
- [`list_drops` showed an announced drop as unannounced, and reads showed an open one as scheduled](drop-listed-by-stale-time.md)
- [drop-not-open-after-opening: a node that starts with a very slow clock and a delayed link rejected buys after an opening](drop-not-open-after-opening.md)
- [drop-not-open-for-version-1-drop: an early bucket of a drop from cluster version 1 rejects buys after the opening](drop-not-open-for-version-1-drop.md)
- [drop-not-open-outlasts-delay: the same with a slightly slow clock, also after the delay](drop-not-open-outlasts-delay.md)
- [drop-not-open-through-slow-region: a buy after an opening, through a region with slow clocks, was rejected](drop-not-open-through-slow-region.md)
- [early-buy-unavailable-through-fast-region: a buy before an opening, through a region with fast clocks, is refused instead of rejected](early-buy-unavailable-through-fast-region.md)
- [economy-1, K21, record-3: a transfer was judged by an outdated catalog](economy-1-K21-record-3-outdated-catalog.md)
- [expired-token-accepted-during-clock-tie: a restarted node that hears one delayed peer accepts expired tokens](expired-token-accepted-during-clock-tie.md)
- [Feeds dated a snapshot's progress by the wall clock](feed-loading-by-wall-clock.md)
- [followup-5: a cancelled, unannounced auction took longer to read than an unused ID](followup-5-hidden-auction-read-time.md)
- [A leader with an uncertain time revealed a hidden drop's ID up to 10 s early](hidden-drop-revealed-by-uncertain-time.md)
- [K32: after a clock step back, a shard's time stood still](K32-time-stands-still.md)
- [K5, K13: a cell served by any date that it started with](K5-K13-wrong-date-at-start.md)
- [later-buy-wins-through-slow-region: through one node of a slow region, a later buy won](later-buy-wins-through-slow-region.md)
- [ledger-2: catalog updates that queued during a cut stopped a region at the heal](ledger-2-queued-catalog-updates.md)
- [A starting node kept trusting its time after it had lost the majority that gave it](majority-time-lost-during-start.md)
- [membership-4: the clock of a departing voter had no vote](membership-4-departing-clock.md)
- [membership-5: one wrong clock defeated the recovery from a lost machine](membership-5-tie-of-clocks.md)
- [An outdated node spread an unpublished removal](outdated-node-spreads-unpublished-removal.md)
- [A partial catalog update undid a concurrent change of the first currency](partial-catalog-update-resets-a-currency.md)
- [record-1, record-2: search and leaderboards with an outdated catalog](record-1-search-with-outdated-catalog.md)
- [record-4: the key of a rejected catalog update gave changing responses](record-4-rejected-catalog-update.md)
- [A report about a node's previous process confirmed an early time](report-about-previous-process-confirms-time.md)
- [A watch that was retried late in its wait timed out](retried-watch-times-out.md)
- [A retry made a watch's invalid `wait_ms` valid](retry-validates-long-wait.md)
- [Small clock steps with a sum of zero cancelled a recorded step back](small-clock-steps-cancel-step-back.md)
- [start-during-delay: a node that starts behind delayed links had an early time](start-during-delay.md)
- [`status` did not name a node that refuses buys, or one whose token keys it cannot check](status-omits-uncertain-time-and-keys.md)
- [One wrong clock moved the start of an event stream](stream-start-by-wall-clock.md)
- [A tied node with a very fast clock refused the operator's token](tied-fast-clock-refuses-override.md)
- [time-early-after-small-steps-back: small steps back of a node's clock during a delay make its time early](time-early-after-small-steps-back.md)
- [A node that started during a delay kept an early time after it](time-stays-early-after-start-during-delay.md)
- [A node's time stayed early after its clock stepped back during a delay](time-stays-early-after-step-back-during-delay.md)
- [A started node judged tokens by its own wrong clock](tokens-expire-by-an-unconfirmed-clock.md)
- [tools-2: `catalog update --key` pruned the ledger without `--confirm-pruning`](tools-2-keyed-catalog-update.md)
- [`--opens-at 1970-01-01T00:00:00Z` opened a drop at once](zero-time-opens-drop.md)

## Drops and draws

- [A drop's auction issued a serial twice after a restore by an earlier release and an upgrade](auction-issues-serial-twice-after-older-restore.md)
- [Reads of a drop's auctions, and bids, were refused at its announcement](auction-refused-at-announcement.md)
- [auditor-3: an operator got `drop_not_found` for the entries of an unannounced drop](auditor-3-entries-of-unannounced-draw.md)
- [auditor-5: a region that a draw excludes answered `drop_closed` while the draw was open](auditor-5-excluded-region-calls-draw-closed.md)
- [backup-1, drops-6, reports-3: a restored world issued a drop's serials and versions again](backup-1-drop-serials-after-restore.md)
- [backup-3: a drop of version 1 had the wrong state after finalization](backup-3-version-1-drop-state.md)
- [backup-9, K44: a draw's seed was readable, and public after a restore](backup-9-draw-seed.md)
- [Bids on a hidden auction of the creating shard were `unavailable` permanently](bids-on-hidden-auction-stay-unavailable.md)
- [A buy from before the opening won the only copy through a delayed node](buy-before-opening-wins-through-delayed-node.md)
- [A node refused buys until `replace-node` was completed](buys-refused-during-replace-node.md)
- [clients-7: Go `WatchDrop` did not end for a closed drop](clients-7-watch-drop-never-ends.md)
- [A draw changed without a new version](draw-changes-under-one-version.md)
- [`list_draw_entries` answered `drop_not_found` to an entrant for one round trip](draw-entries-not-found-during-announcement.md)
- [A draw kept its published seed after a restore by 7db0073 and an upgrade](draw-keeps-published-seed-after-older-restore.md)
- [draws-5, record-2: faults of the wait for a drop's state after downtime](draws-5-deferred-announcement.md)
- [draws-6: `get_drop` omitted an auction's sale after a missed postponement](draws-6-scheduled-drop-omits-sale.md)
- [A restored shard judged a drop's age by two regions' clocks](drop-age-after-restore.md)
- [`drop close` and `drop cancel` named a region that had executed the action](drop-cancel-names-confirmed-region.md)
- [`drop cancel` did not name a region that had announced the drop](drop-cancel-omits-late-region.md)
- [A buyer read its drop as `scheduled`, or got `drop_not_found`](drop-read-precedes-own-purchase.md)
- [A search showed less than a read of a drop had shown](drop-reads-with-old-tokens.md)
- [drops-1: a reschedule stopped its cell at every start](drops-1-negative-announcement.md)
- [drops-11, guards-5: a player could detect an unannounced drop](drops-11-unannounced-drop-is-detectable.md)
- [drops-14: a later request won after an earlier one got `sold_out`](drops-14-surplus-reopens-bucket.md)
- [drops-2, drops-3, drops-9: commands left a region selling](drops-2-controls-behind-a-cut.md)
- [drops-4, K62: a decided draw could never be verified](drops-4-hidden-draw.md)
- [drops-5, clients-5, drops-10, drops-8: reads of a drop showed less than had happened](drops-5-reads-omit-sales.md)
- [economy-5, history-1, drops-12: the final `unknown_asset` for an asset that exists](economy-5-history-1-drops-12-unknown-asset.md)
- [economy-6: a sold auction answered `bid_too_low`](economy-6-sold-auction-bid-too-low.md)
- [engine-1: `get_drop` showed `open` after a cancellation, close or pause](engine-1-drop-read-lacks-control.md)
- [The regions that a draw excluded answered `unavailable` indefinitely](excluded-regions-refuse-decided-draw.md)
- [A bidder could not read a hidden auction of its own region during a cut](hidden-auction-is-unreadable-during-cut.md)
- [K38: every shard keeps every drop in memory (open)](K38-drops-stay-in-memory.md)
- [K48: bystanders wait over 150 ms during a drop (open)](K48-latency-during-a-drop.md)
- [K58: a drop with many auctions is refused for minutes after a restore (open)](K58-drop-auctions-after-restore.md)
- [A draw of version 2 with a winner could not be verified after the upgrade](older-draw-with-winner-is-unverifiable.md)
- [phases-2 and phases-3: two more reads of a drop lacked a control, unmarked](phases-2-drop-read-misses-controls.md)
- [record-5: `list_drops` omitted an acknowledged drop, with no mark](record-5-list-omits-drop.md)
- [A restarted node answered `drop_not_found` to a buyer](restarted-node-hides-purchased-drop.md)
- [A retry of `drop cancel --key` omitted a region that had announced the drop](retried-drop-cancel-omits-late-region.md)
- [The retry of a decided buy was refused](retry-of-decided-buy-refused.md)
- [service-retry-of-buy-refused: a node that cannot date buys refuses a game server's retry of a player's buy](service-retry-of-buy-refused.md)
- [Not fixed: writes time out when the only follower has a slow disk and a long round trip](slow-follower-drops-appends.md)
- [A sold auction was `listing_not_found` permanently](sold-auction-is-not-found.md)
- [Go `WatchDrop` ended on a closed drop before its last sales](watch-drop-ends-before-last-sales.md)
- [`watch_listing` returned an auction that was hidden again](watch-returns-hidden-auction.md)
- [A topology command undid completed replacements, and removed the only nodes of a shard](withdrawal-of-completed-replacements.md)
- [Repeating a killed `replace-node` left its running successor outside the topology](withdrawal-orphans-running-successor.md)
- [get_player omitted a withdrawn offer while its refund was in transit](withdrawn-offer-missing-from-get-player.md)

## Backups, restores and upgrades

- [backup-10: one restore deployed twice kept old cursors valid, and gave a corrupt backup](backup-10-restore-deployed-twice.md)
- [backup-11: finalizing stalled a world with many frozen players](backup-11-finalize-stalls-on-freezes.md)
- [backup-2: a node of the first release executed a request without its new fields](backup-2-old-node-ignores-fields.md)
- [backup-4: a byte-identical HTTP retry minted twice during an upgrade](backup-4-escaped-key-header.md)
- [backup-5: the retry of an executed write got `invalid_argument`](backup-5-validation-before-key.md)
- [backup-6: a backup with a damaged manifest or topology restored without an error](backup-6-damaged-description.md)
- [backup-7: the audit passed a forked channel and a halted shard](backup-7-audit-passes-forked-channel.md)
- [backup-8, reports-4 and review-7: cursor files and page tokens ignored the cluster version](backup-8-tokens-ignore-the-version.md)
- [`backup` reported success for a world with a halted shard](backup-of-halted-shard-succeeds.md)
- [changes-4 (open): a world that 0328a7b restored repeats serials after its upgrade](changes-4-serials-after-first-release-restore.md)
- [A cursor at the start of a restore's gap expired although it missed nothing](cursor-at-a-restores-gap.md)
- [A frozen bidder won an auction after the restore of a version 1 backup](freeze-of-version-1-after-restore.md)
- [K16: a trade offer of version 1 was invisible after the upgrade](K16-offers-of-version-1.md)
- [K18: numbers could be issued twice after a restore](K18-numbers-after-a-restore.md)
- [K3: in cluster version 1 one old disk can lose an acknowledged write](K3-old-disk-before-finalization.md)
- [K34: an old binary kept its connections through a finalization](K34-connection-between-phases.md)
- [K42: gifts fail a recipient's `expected_version` writes](K42-credits-raise-the-version.md)
- [K8: a key of version 1 executed again in its canonical spelling](K8-keys-of-version-1.md)
- [reports-1, reports-2 and review-6: an export of a pruned ledger during an upgrade](reports-2-export-during-upgrade.md)
- [`restart --skip-version (devel)` skipped every node](restart-skips-unversioned-nodes.md)
- [restore-1: the audit reported listings that version 1 had pruned as lost](restore-1-false-archive-loss.md)
- [restore-2: rows appended to an earlier release's import are paid instead of conflicting](restore-2-extended-import.md)
- [restore-3: an import failed if the first region had just lost its majority](restore-3-import-after-lost-majority.md)
- [`restore` ignored an empty `--machines` file, and `--replica-count` alone](restore-ignores-machine-flags.md)
- [tools-9: `backup` failed while shards moved](tools-9-backup-during-moves.md)

## Topology and membership

- [An export omitted the replicas of a departing node](audit-omits-departing-node.md)
- [`remove-cell` did not wait until the last move was settled](cell-removed-before-move-settles.md)
- [A topology command published a killed `replace-node`'s removal](command-publishes-successors-unpublished-removal.md)
- [commands-1: an interrupted topology command left a node whose ID and version were allocated again](commands-1-node-id-reused-after-interrupt.md)
- [commands-2: `restart` said that a node which had just died had an old binary](commands-2-restart-misreports-late-node.md)
- [K27: restarts beside an absent node stop a cell (open)](K27-restart-waits-for-absent-node.md)
- [K28: a cell that never started blocked `remove-cell` and `rebalance`](K28-cell-never-started.md)
- [K33: a node or a world directory kept an outdated topology](K33-topology-does-not-converge.md)
- [K61: two documents disagreed on the restart wait of a cell of five](K61-restart-wait.md)
- [K70: the model had not checked the removal of a demoted learner](K70-two-membership-changes.md)
- [membership-2: no shard could be moved off nearly full disks](membership-2-full-disks-block-moves.md)
- [membership-3: a departing node accepted retired tokens, and `status` was ok](membership-3-departing-node-keeps-keys.md)
- [membership-6: after an override a shard acknowledged transfers, and then halted](membership-6-service-after-override.md)
- [operations-5: an interrupted `replace-node` later removed a healthy voter](operations-5-interrupted-removal.md)
- [operations-7: a cell of five could not replace a replacement that never started](operations-7-dead-replacement.md)
- [operations-8: replacing a running node left a cell that one failure destroyed](operations-8-running-node-removed.md)
- [reader-1 and reader-2: after a killed `add-cell`, new nodes never got their topology file](reader-1-node-directory-stays-incomplete.md)
- [A world of one cell could not be recovered from a node whose replacement had begun](recovery-from-departing-node.md)
- [A repeated `replace-node` failed if the replaced node's directory had been moved](repeated-removal-needs-node-directory.md)
- [A repeated `replace-node --immediately` orphaned its running successor](repeated-replacement-ignores-its-flags.md)
- [A repeated `replace-node` named any node as the successor](replacement-names-another-node.md)
- [`sunreach restart` waited indefinitely after the replacement that it advised](restart-ignores-topology-change.md)
- [`sunreach restart` stopped a node 4 s after another had died](restart-uses-old-reports.md)
- [review-1: `replace-node` decided on reports that were 5 s old](review-1-old-reports.md)
- [tools-10: a second `drain-cell` refilled the first cell](tools-10-drain-refills-drained-cell.md)
- [tools-4: a removed node broke `Connect`, and `list_drops` panicked it](tools-4-removed-node-breaks-connect.md)

## Disks and replication

- [An acknowledgement took a lost route, which stalled its channel](acknowledgement-takes-lost-route.md)
- [A read-only token could stop a shard's checkpoints and every backup](captures-stop-checkpoints.md)
- [After an earlier override, one flipped bit stalled the repair of a nearly full node (copies-1)](copies-1-earlier-override-keeps-the-copy.md)
- [A rebuild that fitted on the disk stopped beside corrupt-N (copies-2)](copies-2-rebuild-that-fits-stops.md)
- [A nearly full cell did not repair disjoint damage (copies-4)](copies-4-nearly-full-cell-does-not-repair.md)
- [core-3: retransmissions filled a slow link, so a node never caught up](core-3-duplicates-fill-slow-link.md)
- [core-4: equally slow disks caused an election storm](core-4-slow-disks-depose-leaders.md)
- [core-5: a majority with syncs of 1.5 s never elected a leader](core-5-slow-majority-elects-nobody.md)
- [core-6, core-7: senders kept a gateway that could not relay](core-6-gateway-that-relays-nothing.md)
- [Replicas with damage in different parts of their history never repaired each other](damage-on-every-replica.md)
- [A salvage copy filled the disk (disks-1)](disks-1-salvage-copy-fills-the-disk.md)
- [History that only a discarded replica had was not repaired (disks-2)](disks-2-history-only-in-a-discarded-replica.md)
- [The count of closed listings included the IDs that a restore skipped (disks-3)](disks-3-count-includes-skipped-ids.md)
- [Damage to recent UUIDv7 keys on every node discards every replica (disks-4)](disks-4-recent-keys-damaged-on-every-replica.md)
- [A node short of space deleted the last intact copy, because a peer had not read its own](early-deletion-trusts-unread-peer.md)
- [handover-6: one stalled and two slow disks caused an election storm](handover-6-stalled-disk-election-storm.md)
- [K1: a cell could not continue from its one intact disk](K1-lost-majority.md)
- [K2: a cell on old disks served, and other regions credited its forked value](K2-cell-on-old-disks.md)
- [K26: equal disks filled up without a warning, and then no node could start](K26-full-disks.md)
- [K35: a settlement for an unknown hold ended every replica's process](K35-unknown-hold-stops-the-process.md)
- [K36: a replica that misses the archive copies all history again](K36-history-copied-again.md)
- [K4: a node was ready after 20 s, whatever its scrub had verified](K4-ready-before-scrub.md)
- [K49: a cell of three is slow while one machine is down (open)](K49-cell-without-one-machine.md)
- [K50: slow-node detection on real machines](K50-slow-node-detection.md)
- [K6: `override` on an old disk loses acknowledged writes](K6-override-on-old-disk.md)
- [A node that has to keep a copy fills its disk and exits](kept-copy-fills-the-disk.md)
- [A manifest whose last record is damaged on every replica is not repaired](manifest-tail-damaged-on-every-replica.md)
- [A shard whose live state is damaged on every replica does not recover (open)](live-state-damaged-on-every-replica.md)
- [`override` took effect, and failed with "nothing has changed"](override-reports-no-change.md)
- [One flipped bit stopped a cell that had a node down](reopened-store-stops-cell.md)
- [Copied history filled the disk while a salvage copy had to stay (repairs-1)](repairs-1-history-fills-the-disk-without-a-leader.md)
- [Several salvage copies filled the disk (repairs-2)](repairs-2-salvage-copies-fill-the-disk.md)
- [corrupt-N keeps the space that the rebuild needs (repairs-3)](repairs-3-corrupt-directory-fills-the-disk.md)
- [review-2: `/readyz` answered 200 on an empty disk](review-2-ready-on-empty-disk.md)
- [The salvage deleted the last intact copies of permanent keys (patches-1)](salvage-deleted-the-last-intact-copy.md)
- [A second damaged table made the node set its whole directory aside](second-damaged-table-fails-the-salvage.md)
- [Followers with slow or nearly full disks accepted no handover](slow-followers-accept-no-handover.md)
- [A node that stepped down as too slow won the next election](slow-node-wins-election.md)
- [storage-1: one lost route between two nodes failed remote requests while `status` was ok](storage-1-lost-route.md)
- [storage-2, core-9: a node modified another world's directory before it refused it](storage-2-foreign-directory.md)

## Clients

- [Go `StreamEvents` called its handler after a cancellation](cancelled-stream-calls-handler.md)
- [clients-1: streams, and the TypeScript client, stayed on an isolated node](clients-1-stream-on-isolated-node.md)
- [clients-10, tools-8: both clients sent writes after their deadline](clients-10-send-after-deadline.md)
- [clients-2, clients-6: a search showed less than its session had read or written](clients-2-reads-without-token.md)
- [clients-3, clients-4 and review-3: the start of an export](clients-3-resumed-export-skips-entries.md)
- [clients-8, clients-9: the TypeScript client mishandled both kinds of token](clients-8-typescript-tokens.md)
- [In the Go client, one error of GetToken ended streams and calls](go-get-token-error-is-final.md)
- [A Go stream ended if its token expired before the first batch](go-stream-token-expires-before-first-batch.md)
- [A Go client that sent no requests never learned of new nodes](idle-client-misses-new-nodes.md)
- [K39: the Go client's `Close` waited for itself in a callback](K39-close-in-callback.md)
- [tools-1, tools-7: a TypeScript stream hid `cursor_expired`, and an aborted export looked complete](tools-1-typescript-stream-errors.md)
- [A TypeScript client whose calls were aborted never left a silent node](typescript-aborted-calls-stay-on-silent-node.md)
- [A TypeScript batch waited up to 31 s for a node that was already silent](typescript-batch-waits-on-silent-node.md)
- [Aborting a TypeScript stream moved the client off a healthy node](typescript-stream-abort-changes-node.md)
- [A TypeScript stream threw after one silence, without reconnecting](typescript-stream-ends-after-one-silence.md)
- [Go's `WatchDrop` did not yield the `stale` mark](watch-iterator-hides-stale-mark.md)

## Streams, search and reads

- [A batch stream sent no heartbeat while it owed a response](batch-stream-without-heartbeat.md)
- [Plaintext from another address, a denied token, and what the index serves](documents-disagree-on-plaintext-and-watches.md)
- [guards-2: a batch stream went silent after 1.98M redirected keys](guards-2-batch-stream-hangs.md)
- [history-2, economy-7: each retry of a blocked grant added a trail record](history-2-economy-7-trail-repeats-retries.md)
- [An item's history was out of order when a region returned between two pages](item-history-order.md)
- [K19: the search index kept the entries that an override had lost](K19-feed-misses-rewind.md)
- [K20: an auction that moves between pages, and a due listing that reads as open](K20-paging-and-due-listings.md)
- [K37 and K54: the capacity of event streams](K37-event-stream-capacity.md)
- [K54: resumed event streams and a surge of logins stall others](K54-resumed-streams-and-logins.md)
- [K56: the index takes tens of seconds to reload](K56-index-reload.md)
- [K7 and reports-5: the start of a stream that opened during a cut](K7-stream-start-during-a-cut.md)
- [A Thai or Lao query that was cut at a leading vowel found nothing](name-search-thai-leading-vowel.md)
- [operations-1, operations-9: search and leaderboards stopped although every shard served](operations-1-feed-sources.md)
- [operations-4 and operations-11: commands asked the wrong nodes](operations-4-stale-catalog-export.md)
- [record-6: a ledger read by a new asset was empty](record-6-empty-ledger-page.md)
- [A relayed query got `unknown_asset` for an asset that exists](relayed-query-rejected-by-an-older-catalog.md)
- [A retried TypeScript watch never left a silent node](retried-watch-stays-on-silent-node.md)
- [A new size limit deleted a shard's whole ledger](size-limit-empties-ledger.md)
- [A new stream started early while a disk stalled](stream-starts-early-during-a-stall.md)
- [A stream that opens during a cut starts early if the remote cell's time is behind](stream-starts-early.md)
- [Viewers on a node that was cut off missed a listing's change for two waits](viewers-on-isolated-node-miss-changes.md)
- [256 batches of watches locked a read-only subject out of a node](watches-lock-out-read-only-subject.md)

## Tokens, limits and load

- [A blocked event loop made the TypeScript client discard responses](blocked-event-loop-discards-responses.md)
- [After a few lost connections a node refused all of a player's calls](closed-connection-locks-a-player-out.md)
- [operator-2: ways remained for a control to undo a later one](controls-outlive-their-guards.md)
- [followup-3: a slow node of five accepted a token that it had refused as expired](followup-3-expired-token-accepted-again.md)
- [guards-1: a player's write passed for a store's charge](guards-1-forged-fingerprint.md)
- [guards-3: one player token took every connection of a port](guards-3-player-takes-all-connections.md)
- [guards-4: 32 requests of a read-only token took a node above 4 GiB](guards-4-batch-decode-memory.md)
- [K29: SIGHUP ended a node, and a limit on the address space kept it from starting](K29-hangup-and-address-limit.md)
- [K30: requests are refused after 15 minutes of `launch-day`](K30-aged-world-refuses-requests.md)
- [K31: no recovery after a surge](K31-recovery-from-a-surge.md)
- [K40: a node with an outdated key file accepted retired tokens unnoticed](K40-retired-token-accepted.md)
- [K41: a player token could fill a node's disk and memory](K41-player-quotas.md)
- [K43: one player's large offers delayed everyone's remote purchases](K43-large-offers-fill-channel.md)
- [K45: requests without a token had no rate limit, and profiles no protection](K45-anonymous-requests.md)
- [K47: renewing certificates and changing addresses](K47-certificates-and-addresses.md)
- [K51: latency while a backlog drains over a lossy link](K51-drain-over-lossy-link.md)
- [K52: a batch of large mints stalled other players](K52-large-mints-stall-a-shard.md)
- [A write that a quota refused used daily quota if its key was in upper case](refused-write-uses-daily-quota.md)
- [A repeated large offer delayed other players' remote purchases](repeated-offer-fills-channel.md)
- [reports-6, K53: a large catalog could not be updated](reports-6-K53-large-catalog.md)
- [`status` missed a retired key unless its own token was renewed](retired-key-unseen-with-earlier-token.md)

## Keys and the economy's rules

- [catalog-1: an unpaid offer that was bound in transit still arrived from a region's first shard](catalog-1-unpaid-offer-on-first-shard.md)
- [catalog-3: lowering one asset's limit lifted the limits of refunds in others](catalog-3-refund-limit-of-another-asset.md)
- [connectors-6: concurrent requests with a new key got `unauthenticated`](connectors-6-new-key-refused-during-reload.md)
- [economy-10, tools-3: text that is not UTF-8 made the trail unreadable](economy-10-tools-3-trail-text-is-not-utf8.md)
- [economy-2: a fenced server's `abandon_key` consumed the key](economy-2-stale-lease-abandons-key.md)
- [economy-3: a rejected buy made gold unspendable](economy-3-refund-above-a-lowered-limit.md)
- [economy-8: a region that had confirmed "trading off" still sold](economy-8-switch-ignored-by-deciding-shard.md)
- [economy-9, K9, K10: one key with a player's and a service's record](economy-9-K9-K10-keys-of-players-and-services.md)
- [A listing's expiry had the `service` of an unrelated write](expiry-names-a-caller.md)
- [K14: current keys got `key_in_future` while a true clock step was held](K14-keys-during-a-held-step.md)
- [K17: a frozen player's waiting purchase, draw entry and transfer in transit complete](K17-frozen-waiters.md)
- [K65: the online conservation check missed a wrong listing record](K65-online-conservation-check.md)
- [A new category of existing assets was a final error on a lagging node](new-category-is-final-error.md)
- [operations-6: `player discard` was not in the trail](operations-6-discard-missing-from-trail.md)
- [receipts-1: the retry of a player token's write conflicted, or executed again](receipts-1-digest-after-execution.md)
- [receipts-2: a switch's retry in the other letter case undid a later switch](receipts-2-start-key-spelling.md)
- [receipts-3: the trail lacked an action under an abandoned, future or expired key](receipts-3-trail-lacks-unusable-keys.md)
- [A node without a catalog update returned a recorded rejection with the asset `#ID`](record-5-rejection-names-asset-by-id.md)
- [The retry of an executed write got `key_in_future` after the clock was set back](recorded-key-in-future.md)
- [A frozen player's refused transfer of unique items used its permanent keys](refused-item-transfer-uses-frozen-players-keys.md)
- [The retry of an executed write was refused as `overloaded` if its upper-case key had no alias](retry-in-upper-case-is-refused-as-overloaded.md)
- [review-5: `player abandon` with an empty key reported success](review-5-empty-key.md)

## The command line and operators' tools

- [auditor-1: a node that restarted during a cut showed sold listings without `unreachable`](auditor-1-old-listings-after-restart.md)
- [An empty flag selected its default](empty-flags.md)
- [followup-4: `status` called a serving node down if it had missed a key rotation](followup-4-status-calls-denying-node-down.md)
- [A failed proposal lost the mark of a clock gap](gap-mark-after-failed-proposal.md)
- [Invalid UTF-8 in a URL was an internal error](invalid-utf8-in-url.md)
- [K12, tools-6: a control's second execution undid a later one](K12-tools-6-control-executes-twice.md)
- [K22: losses that one replica or a backup did not show](K22-audit-of-one-replica.md)
- [K25, K46, K59: the console's market labels and development controls](K25-K46-K59-development-controls.md)
- [K55: scripts win a first-come drop](K55-first-come-favors-scripts.md)
- [K57: alerts that never fired, or stopped firing](K57-alerts-never-fire.md)
- [A region that missed the replacement of another region's nodes stayed cut off](later-node-of-another-region-refused.md)
- [operations-10: `dev` did not start again after `add-cell`](operations-10-dev-after-add-cell.md)
- [operations-2: a repeated import duplicated unique items](operations-2-import-pays-twice.md)
- [operations-3: a stopped import printed "Players paid: 0" after paying thousands](operations-3-import-miscounts.md)
- [reader-3 and reader-4: a drop was `open` and unmarked after a control by a shard that the read did not ask](reader-3-control-of-another-shard.md)
- [review-4: the command line read zero-padded numbers as octal](review-4-octal-numbers.md)
- [`switch` did not reach a region whose first five nodes were stopped](switch-skips-region-with-stopped-first-cell.md)
- [`sunreach switches` called a region unreachable after one incomplete read](switches-command-gives-up-after-one-read.md)
- [tools-5: `SUNREACH_PROFILE` overrode an explicit `--directory`](tools-5-profile-variable.md)
- [Price history kept the sales that a restore had lost](price-history-kept-lost-sales.md)
- [A search by properties missed its token's listing while the node's catalog was behind](search-with-an-older-catalog.md)

## Found in the fourth release, or since

- [guards4-1: a revoked, expired or retired token completed a call that it had opened](guards4-1-ended-token-completes-admin-call.md)
- [guards4-2: a revoked token kept all of a node's streams](guards4-2-revoked-token-keeps-streams.md)
- [guards4-3: a revoked operator token killed nodes through a development world's console](guards4-3-revoked-token-controls-dev-console.md)
- [history4-3: a node that had missed `add-region` called a valid cursor invalid](history4-3-cursor-of-added-region.md)
- [history4-4: a node that had missed `add-region` omitted the region, unmarked](history4-4-reads-omit-added-region.md)
- [history4-5: a stream or export ended a node that had missed `add-region`](history4-5-stream-of-outdated-node.md)
- [history4-6: a node that had missed `add-region` answered `player_moved` without the new ID](history4-6-player-moved-without-id.md)
- [history4-7: after `add-region`, one slow commit ended a node](history4-7-tracer-keeps-first-layout.md)
- [history4-8: a node that had missed `add-region` called a switch confirmed there](history4-8-switch-hides-added-region.md)
- [topology4-3, clients4-2: an event stream during `add-region` crashed every node that got it](topology4-3-watermark-of-added-region.md)
- [topology4-4: after a shard move, a new stream replayed old entries](topology4-4-frozen-watermark.md)
- [topology4-5: `add-region` published the region although a cell had no majority](topology4-5-region-added-without-majority.md)
- [topology4-7: a transfer to a region that was being added got `invalid_argument`](topology4-7-forwarded-write-invalid.md)
- [U1: a restored cell could sell a lost copy's serial again](U1-drop-serials-after-cell-restore.md)
- [U104: no history with drops or trades was checked across a cell's restore](U104-restores-lack-checked-history.md)
- [U16: entries in flight could overshoot a restored shard's ledger range](U16-numbers-after-a-second-restore.md)
- [U4, studio4-8: a whole restore undid erasures and reversals, and no step repeated them](U4-whole-restore-forgets.md)
- [U43: a repeated `replace-node` accepted the successor of another node](U43-successor-of-another-node.md)
- [U45: a world from before version 4 keeps a key with which any node signs operator tokens](U45-upgraded-world-keeps-symmetric-key.md)
- [U47 and two leads: a token had more rights than its issuer meant](U47-empty-or-ignored-scope.md)
- [U49: a subject's revocation spared up to a minute of tokens](U49-revocation-dated-by-early-clock.md)
- [U64: a panic in a request's goroutine ended the node](U64-panic-in-a-request.md)
- [U64: a panic in one shard's apply ended its whole cell, at each start](U64-panic-in-apply.md)
- [U65: incoming transfers filled nearly full disks](U65-transfers-fill-full-disks.md)
- [clients6-4: during an upgrade, requests that need version 4 got `invalid_argument`](clients6-4-new-operations-during-upgrade.md)
- [console5: the console's wrong statements](console5-wrong-statements.md)
- [core4-1: a restart during a rebuild synced 7,000 empty tables](core4-1-empty-tables.md)
- [core4-3: an unsaved topology let an old disk revive a moved shard](core4-3-unsaved-topology.md)
- [core4-4: a replaced node's deleted replica ended the quarantine of an old disk](core4-4-deleted-replica-ends-quarantine.md)
- [core4-5: an old disk substituted the vote of a replaced node](core4-5-deleted-replica-is-substituted.md)
- [core4-6: an override discarded the writes of a stopped successor](core4-6-override-after-deleted-replica.md)
- [core6-1: a promotion beside a slow disk left shards without a leader](core6-1-rebalancing-in-joint-consensus.md)
- [core6-2: a node that was unsure of the time issued expired player tokens, and refused revocations](core6-2-unsure-node-issues-expired-tokens.md)
- [core6-5: a stalled disk kept two healthy, restarted nodes from electing a leader](core6-5-unreachable-floor.md)
- [core6-6: a shard whose time lagged expired new mail and trades early](core6-6-lagging-shard-expires-mail-early.md)
- [defaults-1: any player token read the richest players' balances](defaults-1-leaderboard-shows-balances.md)
- [defaults-2: a future drop without `announces_at` was public at once](defaults-2-future-drop-is-public.md)
- [defaults-5: a player token read the reason of an operator's grant from before version 4](defaults-5-old-operator-reason.md)
- [guards4-4: a page token revealed a draw that was closed before its announcement](guards4-4-page-token-reveals-hidden-draw.md)
- [guards4-5: the creating player's token read an unannounced drop's ID](guards4-5-creator-reads-hidden-drop-id.md)
- [history4-2: an item in a travelling mail had the wrong location](history4-2-item-in-travelling-mail.md)
- [joint-1: a shard in joint consensus with a larger cell could not be restored](joint-1-joint-consensus-with-larger-cell.md)
- [limits4-1: a frozen vendor's orders stopped the shard's other books](limits4-1-obsolete-orders-stall-books.md)
- [limits4-10: a checkpoint of 4 GiB panicked](limits4-10-checkpoint-of-4-gib.md)
- [limits4-11: the index kept every property name](limits4-11-index-keeps-property-names.md)
- [limits4-12: a large catalog's export could not be applied](limits4-12-exported-catalog-refused.md)
- [limits4-13: a restore from the archive panicked after many item updates](limits4-13-archive-restore-panics.md)
- [limits4-2: a mass expiry stopped the shard's drops and auctions](limits4-2-mass-expiry-stalls-drops.md)
- [limits4-5: a large backlog drained slowly on a free link](limits4-5-large-backlog-drains-slowly.md)
- [limits4-7: each currency cost 64 KiB on every replica](limits4-7-currencies-exhaust-memory.md)
- [limits4-9: item updates exhausted a node's memory](limits4-9-item-updates-exhaust-memory.md)
- [market4-4: a mint did not forgive a debt if the inventory was full](market4-4-debt-needs-room.md)
- [market4-7: a move returned mail of a full mailbox](market4-7-move-returns-mail.md)
- [moves4-3: a node that was demoted during a move deleted its replica](moves4-3-demoted-source-node.md)
- [moves4-4: during a move, one disk of each cell was a quorum](moves4-4-quorum-of-two-cells.md)
- [moves4-5: after a restart during a move, two shards on one node exchanged no message](moves4-5-move-withholds-messages.md)
- [moves4-6: a source node on an empty disk was ready without the moving shard](moves4-6-emptied-source-node.md)
- [operator6-1: the old machines of a restored cell acknowledged writes](operator6-1-old-cell-serves.md)
- [operator6-2: a node with the previous archive.toml stopped the archive](operator6-2-previous-archive-settings.md)
- [operator6-3: a cell that was lost during `add-region` could not be restored](operator6-3-cell-lost-during-add-region.md)
- [operator6-4: a node without shards kept a catalog that a restore had lost](operator6-4-node-keeps-lost-catalog.md)
- [reports5-10: a new prefix reset the omitted flags](reports5-10-archive-flags-reset.md)
- [reports5-11: AWS_SESSION_TOKEN was ignored](reports5-11-session-token-ignored.md)
- [reports5-12: --time refused the times that Sunreach prints](reports5-12-printed-times-refused.md)
- [reports5-2: two stray quotes removed rows of a file](reports5-2-stray-quotes-join-rows.md)
- [reports5-3: `1,500` was granted as 1](reports5-3-shifted-fields.md)
- [reports5-6: a move evaded a bulk claw-back or freeze](reports5-6-move-evades-bulk-job.md)
- [reports5-7: a bulk freeze hid unconfirmed regions](reports5-7-bulk-freeze-hides-regions.md)
- [reports5-8: five ordinary lists were refused](reports5-8-ordinary-lists-refused.md)
- [restore4-1: two cells that failed within 200 ms could not be restored](restore4-1-two-cells-refused.md)
- [restore4-10: an election reset the reported lag](restore4-10-election-resets-lag.md)
- [restore4-11: `restore --region` discarded seconds of archived writes](restore4-11-archived-writes-discarded.md)
- [restore4-2: a move or a new disk left a gap in the archive](restore4-2-snapshot-leaves-archive-gap.md)
- [restore4-4: a cell that was lost during a shard's move could not be restored](restore4-4-cell-lost-during-move.md)
- [restore4-5: a cell that was restored from a disabled archive never got its history](restore4-5-disabled-archive.md)
- [restore4-6: an election during the catch-up discarded the backlog](restore4-6-checkpoint-overtakes-log.md)
- [restore4-7: a hung directory blocked new settings](restore4-7-hung-archive-directory.md)
- [restore4-8: a restore after a halt created gold](restore4-8-restore-of-halted-shard.md)
- [restore4-9, studio4-7: after a restore, a stream accepted a lost version](restore4-9-stream-after-lost-version.md)
- [review4-1, reports5-1, restore4-3: a missing mount left a silent gap in the archive](review4-1-missing-mount.md)
- [review4-2: the container image reached no HTTPS bucket](review4-2-image-without-root-certificates.md)
- [review4-3: an unordered listing truncated a restore](review4-3-unordered-listing.md)
- [review4-4: one interrupted download ended a restore](review4-4-interrupted-download.md)
- [review4-6: a directory archive worked only for the user who enabled it](review4-6-private-archive-directory.md)
- [review4-7: one failed chunk restarted a checkpoint](review4-7-checkpoint-upload-restarts.md)
- [review4-8: one damaged manifest ended a shard's checkpoints](review4-8-damaged-manifest.md)
- [studio4-1: a receipt that preceded its player was never paid](studio4-1-receipt-before-player.md)
- [studio4-10: the recipes denied three features that exist](studio4-10-recipes-deny-features.md)
- [studio4-11, reports5-4: a trade outlived its counterparty's move or erasure](studio4-11-trade-outlives-its-party.md)
- [studio4-12: the receipt recipe failed for an ID of over 120 bytes](studio4-12-long-receipt-id.md)
- [studio4-3, studio4-4: the claw-back recipe missed second recipients and repeat exploiters](studio4-3-claw-back-recipe.md)
- [studio4-5: a stream with `after_versions` skipped an erased player's entries](studio4-5-stream-skips-erased-player.md)
- [studio4-9, U60: an erased player stayed readable](studio4-9-erased-player-stays-readable.md)
- [tombstone-1: an override discarded those writes after the replaced node was removed](tombstone-1-override-after-removed-node.md)
- [tombstone-2: a departing voter on an empty disk was shown as ready](tombstone-2-emptied-departing-voter.md)
- [tombstone-3: an emptied departing node ended the quarantine of an old disk](tombstone-3-emptied-departing-node.md)
- [topology4-6: `token rotate --asymmetric` before finalization ended the option to roll back](topology4-6-asymmetric-key-ends-rollback.md)
- [U10: a second import under the default name looked like a success](U10-second-import-pays-nothing.md)
- [U13: a large store was ready before its history was scrubbed](U13-ready-before-history-is-scrubbed.md)
- [U137: postponed `list_drops` reads were charged less than they cost](U137-postponed-reads-undercharged.md)
- [U34: a session's leaderboard went backwards](U34-leaderboard-goes-backwards.md)
- [U54: the limits of many player tokens add up](U54-player-limits-add-up.md)
- [U55: claims and transfers of large items were charged far less than they cost](U55-undercharged-writes.md)
- [clients6-3: an export's opening totals omitted debts](clients6-3-opening-totals-omit-debts.md)
- [A substituting leader answered a waiting call from one disk](core4-answer-from-one-disk.md)
- [A follower whose disk stalled during a membership change blocked a peer's restart](core4-stalled-follower-answers-no-probe.md)
- [limits4-3: one player's reconnections stopped others' event streams](limits4-3-resuming-streams-stall-others.md)
- [limits4-4: one player's claims delayed a cell's writes by seconds](limits4-4-claims-scan-all-stacks.md)
- [limits4-6: bulk erasures and moves stalled other writes](limits4-6-bulk-closures-stall-writes.md)
- [limits4-8: one player's searches by name blocked all searches](limits4-8-name-searches-block-searches.md)
- [U21: a cell follows a wrong date of under 4 minutes](U21-wrong-date-under-four-minutes.md)
- [U25: a cut-off region opens a postponed drop at the old time](U25-missed-postponement.md)
- [U26: paid goods arrive although they became soulbound in transit](U26-paid-goods-bound-in-transit.md)
- [U30, reports5-5, studio4-6: `get_request_status` knew a key only under the ID that executed it](U30-status-ignores-earlier-ids.md)
- [U36: a sold auction can answer `bid_too_low`](U36-sold-auction-bid-too-low.md)
- [U40, console5-10: compensations and reversals did not follow a move](U40-corrections-do-not-follow-a-move.md)
- [U9: a `create_drop` that is retried under another creator creates a second drop](U9-create-drop-under-another-creator.md)
- [core6-4: a cell with nearly full disks refused some of an operator's commands](core6-4-full-disks-refuse-an-operator.md)
- [defaults-4: an auction closed while its bids were refused, and a lower bid won](defaults-4-auction-closes-while-bids-are-refused.md)
- [drops4-1: a region whose first cell had stopped could not stop a drop](drops4-1-stopped-cell-blocks-controls.md)
- [drops4-2: after a missed postponement, waiters stayed pending even after a close](drops4-2-waiters-after-missed-postponement.md)
- [drops4-3: `list_drops` omitted a selling drop, and named no region](drops4-3-list-omits-selling-drop.md)
- [drops4-4: a stopped first cell ended a region's relay of controls and switches](drops4-4-stopped-cell-blocks-relay.md)
- [drops4-5 and U24: a drop's stale counts went backwards](drops4-5-stale-counts-go-backwards.md)
- [drops4-6: after "trading off" over the opening, one region took the whole stock](drops4-6-trading-switch-voids-shares.md)
- [fixes7a-1: a bucket that denied access for minutes left a gap in the archive](fixes7a-1-denied-access-leaves-a-gap.md)
- [fixes7a-2: the claw-back recipe missed an exploiter who had spent gold and moved](fixes7a-2-claw-back-misses-a-moved-spender.md)
- [fixes7a-3: a restored cell never got history from a damaged chunk](fixes7a-3-restored-cell-lacks-a-damaged-chunk.md)
- [fixes7a-4: three more lists were misread](fixes7a-4-lists-still-misread.md)
- [history4-1, core6-3: earlier IDs kept a moved player from writing](history4-1-many-moves-block-writes.md)
- [market4-1: `player_moved` named another player](market4-1-player-moved-names-another-player.md)
- [market4-2, guards4-6, market4-5: three answers ignored an earlier ID's key](market4-2-answers-ignore-earlier-ids.md)
- [market4-3: a retry during a move hid an executed key, or executed it again](market4-3-retry-during-a-move.md)
- [market4-6: an earlier opening ended an auction before its shown `closes_at`](market4-6-reschedule-precedes-shown-close.md)
- [replicas-1: candidates with different topologies amplified their pre-votes](replicas-1-pre-vote-storm.md)
- [studio4-2: a chargeback took nothing from a moved player](studio4-2-receipt-names-the-old-id.md)
- [U37: a book's depth counted orders that cannot fill](U37-depth-counts-obsolete-orders.md)
- [U39: a leader whose own clock had missed a right step answered `key_in_future`](U39-leader-misses-a-step.md)
- [U66: a node that is unsure of the time refuses every `buy_drop`](U66-unsure-node-refuses-buys.md)
- [U72: on slow disks, a failed handover stops a shard's writes for seconds (partly open)](U72-failed-handover-on-slow-disks.md)
- [U73: a snapshot starts again at each change of leader](U73-snapshot-restarts.md)
- [U76: `backup`, `audit` and a whole restore refuse in some states of a running world](U76-backup-and-restore-refusals.md)
- [U77: receipts and finished drops stay in memory](U77-memory-only-grows.md)
- [U78: after a start of all nodes, the search index can take minutes to load](U78-index-loads-slowly.md)
- [U8: a control without `control_version` that is repeated through another region undoes a later one](U8-repeated-control-undoes-a-later-one.md)
- [clients4-1: the loss of one failure domain ended every stream of a large region](clients4-1-zone-outage-stops-streams.md)
- [clients4-3: in the Go client, ordinary writes waited behind a whole job](clients4-3-burst-behind-job.md)
- [clients4-4: a node without the index refused the watch of an open listing during a cut](clients4-4-watch-fails-during-cut.md)
- [clients4-5: the longest timeout made the Go client refuse every call](clients4-5-longest-timeout.md)
- [clients4-6: waiting watches blocked a Go client's searches](clients4-6-watches-block-stream.md)
- [clients4-7: during a cut, a stream never caught up on a reachable player](clients4-7-catch-up-restarts.md)
- [clients6-1: one silent cell stalled the other cells' players in the HTTP clients](clients6-1-silent-cell-stalls-http-clients.md)
- [clients6-2: a silent cell delayed or ended the event streams of all players](clients6-2-silent-cell-delays-streams.md)
- [clients6-6: a cut between cells failed writes to shards that the Go client could reach](clients6-6-entry-node-blocks-writes-during-cell-cut.md)
- [clients6-7: writes of the HTTP clients failed while one zone was silent](clients6-7-silent-zone-fails-http-writes.md)
- [clients6-8: writes for a silent cell delayed a Go client's writes for a running one](clients6-8-silent-cell-delays-go-writes.md)
- [core4-2: two nodes that had lost the leader forwarded only to each other](core4-2-two-lost-links-block-forwarding.md)
- [core6-7: after an accepted wrong date is corrected, new UUIDv7 keys get `key_expired`](core6-7-accepted-wrong-date-expires-new-keys.md)
- [defaults-6: a lease after pruned entries ends a stream with a needless `cursor_expired`](defaults-6-needless-cursor-expired.md)
- [fixes7b-1: `override` and `restore --cell` waited for each other](fixes7b-1-override-and-restore-wait-for-each-other.md)
- [fixes7c-1, fixes7c-2: old nodes of a restored cell still served in two cases](fixes7c-1-old-nodes-of-a-draining-cell-serve.md)
- [fixes7d-1: a player's ledger waited for other regions](fixes7d-1-ledger-waits-for-other-regions.md)
- [fixes7d-2: players' ledger reads scanned the operator trail](fixes7d-2-ledger-reads-scan-the-trail.md)
- [fixes7e-1: a bid that exceeded the limit of pending requests still lost](fixes7e-1-pending-limit-lets-a-lower-bid-win.md)
- [fixes7e-3: before finalization, `drop cancel` waited for each cell in turn](fixes7e-3-cancel-waits-for-each-cell.md)
- [fixes7e-4: a player cannot read a drop while its creator is unreachable](fixes7e-4-no-read-of-a-drop-without-its-creator.md)
- [fixes7e-6: two earlier openings lengthen an auction beyond the limit](fixes7e-6-reschedules-add-up.md)
- [large-reads-1: in the HTTP clients, a burst of large reads outlasted the default timeout](large-reads-1-slow-responses.md)
- [moves4-1: a gateway that had lost a leader of its own cell was kept](moves4-1-gateway-with-lost-link.md)
- [moves4-2: cells that had not started made their region unreachable](moves4-2-unstarted-cells-make-region-unreachable.md)
- [moves4-7: a gateway dropped the messages that took an alternate route](moves4-7-alternate-route-to-large-region.md)
- [moves4-8: a move took its shard's listings out of the searches](moves4-8-move-stops-feed.md)
- [operator6-5: two overlapping runs of one import both report each player as paid](operator6-5-overlapping-imports-both-report-payment.md)
- [quarantine-takes-no-bypass: a cell that restarts with one lost link elects no leader](quarantine-takes-no-bypass.md)
- [reports5-9: a device with a wrong clock could not write](reports5-9-device-clock.md)
- [review4-5: a node without an index refused large batches of searches](review4-5-relay-message-limit.md)
- [Retries of a large job starved](starving-retries.md)
- [studio-2 and U80: any refused call could wait for 15 minutes](studio-2-U80-default-timeout.md)
- [topology4-1: `remove-cell` stopped a region's searches](topology4-1-remove-cell-stops-searches.md)
- [topology4-2: a replaced node discarded its index before its successor ran](topology4-2-replaced-node-drops-its-index.md)
- [fixes7d-3: a mass expiry of listings delays a drop's auctions](fixes7d-3-listing-expiry-delays-drop-auctions.md)
- [fixes7a-5: a trade that preceded its counterparty's creation outlived a move or erasure](fixes7a-5-trade-precedes-its-counterparty.md)
- [fixes7b-3: a move into a nearly full cell left the player unreadable](fixes7b-3-move-into-a-nearly-full-cell.md)
- [fixes7e-2: before finalization, `drop reverse` reported a refund that it had not made](fixes7e-2-reversal-reports-an-unpaid-refund.md)
- [fixes7e-5: after an erasure, `abandon_key` under the old ID denied a write that had executed](fixes7e-5-abandonment-stops-at-an-erased-id.md)
- [fixes7e-7: a move that is pending during the finalization has no announcement](fixes7e-7-move-pending-at-the-finalization.md)
- [fixes7f-1: a crashed bypass was kept until the link healed](fixes7f-1-crashed-bypass-is-kept.md)
- [fixes7f-2: one fill was logged twice](fixes7f-2-split-fill-is-logged-twice.md)
- [fixes7f-5: an erased player's earlier ID denied a key that had executed](fixes7f-5-erased-earlier-id-denies-a-key.md)
- [fixes8a-1: one node's wrong clock made the HTTP clients' writes fail](fixes8a-1-wrong-node-clock-misdates-keys.md)
- [fixes8a-3: a hung archive directory leaked a thread every 2 s](fixes8a-3-hung-archive-leaks-threads.md)
- [fixes8b-4: a player of an added region read an ID that was erased earlier](fixes8b-4-added-region-reads-an-erased-id.md)
- [K49, second part: a stall beside a failed machine cost up to five times its length](K49-backlog-of-a-stall-was-shed.md)
- [A token that expired during its check was refused as "time not confirmed"](expiry-between-clock-readings.md)
- [fullscale-1: a relayed search waited for other players' tokens](fullscale-1-relayed-search-waits-for-another-token.md)
- [noisy-neighbor-1: bursts of claims and of catalog updates delayed other players](noisy-neighbor-1-bursts.md)
- [An idle index node refused searches for seconds after a short pause, and some refusals moved no metric](searches-refused-after-a-pause.md)
- [A node with a slow disk could keep a shard without ever being found slow](slow-disk-leader-never-found-slow.md)
- [studio-1: costly searches delayed writes](studio-1-costly-searches-delay-writes.md)
- [A test lost the ports of its stopped world](tests-lose-their-ports.md)
- [A token that was revoked during a handshake failed calls although `GetToken` had a new one](token-revoked-during-handshake.md)
- [A command with an unknown outcome did not say which region to wait for](uncertain-write-omits-unreachable-region.md)
- [fixes9a-1: an operator's discard of version 2 revealed that operator's reasons](fixes9a-1-discard-reveals-old-reasons.md)
- [fullscale-2, catch-up-1: searches missed 150 ms for up to 27 s after a heal](fullscale-2-searches-wait-after-a-heal.md)
- [fixes9b-1: after a load ended, searches omitted the session's own listing](fixes9b-1-idle-region-after-load-omits-own-listing.md)
- [fixes9b-2: after a clock step back, searches omitted the session's own listing](fixes9b-2-clock-step-omits-listings.md)
- [fixes9b-3: after a round trip rose, searches omitted a remote write](fixes9b-3-longer-route-omits-listings.md)
- [fixes9b-4: under a light load, searches omitted the session's own listing](fixes9b-4-light-load-omits-own-listing.md)
- [A slow node kept its shards beside peers on slightly slower hosts](fixes9c-1-slow-node-kept-its-shards.md)
- [A busy node kept more than its share of the shards](fixes9c-2-busy-node-kept-too-many-shards.md)
- [Repeated handovers beside nodes of the previous release](fixes9c-5-handovers-during-an-upgrade.md)
- [fixes9d-1: claims of many players made their shard refuse other players' writes](fixes9d-1-claims-delay-their-shard.md)
- [fixes9d-2: calls of a closed loop time out with default options](fixes9d-2-closed-loop-timeouts.md)
- [Seed 104: a reschedule prolonged the hidden auction of an upgraded drop](seed-104-hidden-auction-keeps-unshown-close.md)
- [Seed 1647: the deadline checker missed a reschedule in an auction's first entry](seed-1647-checker-misses-advance-at-creation.md)
- [fixes10a-1: while a cell was down, searches omitted the healthy cells' listings](fixes10a-1-stopped-cell-omits-healthy-cells-listings.md)
- [fixes10a-2: a hidden auction with a bid closed before its `closes_at`](fixes10a-2-hidden-auction-with-bid-closes-early.md)
- [One paused node made every drop of its region stale](fixes10a-3-paused-node-makes-drops-stale.md)
- [A starved node did not second a true suspicion](fixes10b-1-starved-node-did-not-second.md)
- [fixes11a-1: while a region's first cell was down, searches omitted its other cells' listings](fixes11a-1-first-cell-down-omits-listings.md)
- [lost-node-1: the second in which a node is lost at the drop's peak can exceed 150 ms (open)](lost-node-1-second-of-a-kill.md)
- [A test expected a malformed message to fail all three replicas](third-replica-need-not-fail.md)
- [G5: a listing could close right after downtime](G5-grace-period-ends-after-a-minute.md)
- [U23: two wrong clocks set the time of a cell of five that had three voters](U23-two-wrong-clocks-among-three-voters.md)
- [clients12-7: the chargeback recipe lost a refund that preceded its redemption](clients12-7-refund-precedes-redemption.md)
- [clients12-8: one interrupted export broke the claw-back recipe from then on](clients12-8-incomplete-line-breaks-recipes.md)
- [core12-1: beside a dead node, a suspended node stayed certain of the old time](core12-1-suspended-node-keeps-old-time.md)
- [fixes9a-2: a catalog's property names lost their letter case](fixes9a-2-property-names-lose-their-case.md)
- [An earlier opening of a hidden drop of version 3 was not checked against `max_listing_duration`](hidden-auction-exceeds-max-duration.md)
- [A counterparty that moved lacked a trade's events](moved-counterparty-lacks-trade-events.md)
- [operator12-1: pruning deleted the last intact checkpoint](operator12-1-pruning-deletes-last-intact-checkpoint.md)
- [operator12-2: a change of the location made the standbys discard a lost region's log](operator12-2-location-change-discards-standby-entries.md)
- [operator12-4: a change of the location left times that neither location had](operator12-4-location-change-leaves-gap.md)
- [operator12-5: a restore ignored the marker of a retired location](operator12-5-restore-from-retired-location.md)
- [operator12-6: a damaged object blocked a restore that a missing one did not](operator12-6-damaged-last-object-blocks-restore.md)
- [readyz-1: `/readyz` passed a node that lacked a replica of its own cell](readyz-1-outdated-tombstone.md)
- [A refused lookup showed every counterparty as `hidden`](refused-lookup-hides-counterparties.md)
- [A mint of two amounts against a debt got `balance_limit`](split-mint-against-a-debt.md)
- [stubs-1: an old node executes a stub's write without its new fields (open for the third release)](stubs-1-old-node-ignores-fields.md)
- [U28: a bid that a fault delays past `closes_at` loses](U28-late-bids-lose-under-faults.md)
- [U61: a demoted node that returns cannot replace a second failed node (open)](U61-demoted-node-cannot-replace-a-voter.md)
- [U62: the restarted survivor of two voters needed an override (partly open)](U62-restarted-survivor-of-two-voters.md)
- [U7: a player's write and a service's other write both execute under one key](U7-one-key-of-a-player-and-a-service.md)
- [core12-2: beside a demoted node, one slow clock made every UUIDv7 key `unavailable`](core12-2-slow-clock-refuses-current-keys.md)
- [A restore's directory that was copied over the old one looked damaged](directory-copied-over-old-data.md)
- [No alert fired for a node without standbys that led all shards of its region](node-without-standbys-raises-no-alert.md)
- [operator12-3: a restored cell without its history blocked the catalog commands, `import` and `bulk`](operator12-3-restored-cell-blocks-catalog.md)
- [`status` hid an error of the pruning](pruning-error-hidden-in-status.md)
- [`token revoke --file` refused a token as editors and mail programs save it](token-file-with-byte-order-mark.md)
- [clients12-6: writes for a crashed cell delayed a Go client's writes for a running one](clients12-6-crashed-cell-fills-a-stream.md)
- [operator12-7: a damaged history chunk that all checkpoints share has no other copy](operator12-7-damaged-chunk-that-all-checkpoints-share.md)
- [clients12-1: one subject's `after_versions` streams delayed all writes](clients12-1-backfills-delay-writes.md)
- [clients12-2: shared reads and watches of different objects bypassed the scheduler](clients12-2-unshared-reads-bypass-the-scheduler.md)
- [clients12-3: during a cut between cells, TypeScript and C# writes stalled and failed on both sides](clients12-3-cell-cut-stalls-http-writes.md)
- [clients12-4: an event stream kept moving to the isolated cell](clients12-4-stream-moves-to-isolated-cell.md)
- [clients12-5: a read for a crashed cell did not time out](clients12-5-refused-read-outlasts-timeout.md)
- [core12-3: a node whose three relay peers were down failed every search](core12-3-relay-peers-all-down.md)
- [Tests of simulated nodes starved the server's real-time tests](simulated-nodes-starve-real-time-tests.md)
- [core12-3: a quiet Go client kept three silent index nodes](core12-3-quiet-client-keeps-silent-index-nodes.md)
- [In the HTTP clients, a retry that was never sent replaced the call's refusal](unsent-retry-replaces-refusal.md)
- [U64: a panic in a background service ended the node](U64-panic-in-background-service.md)
- [fixes13a-1: a rolling restart made a cell with right clocks adopt another region's wrong time](fixes13a-1-restarted-nodes-adopt-a-wrong-time.md)
- [fixes13a-2: the Go client dated its keys by an unsure node's lower bound](fixes13a-2-keys-dated-by-an-unsure-node.md)
- [fixes13a-4: before finalization, one clock's step beside a dead node made the right node unsure](fixes13a-4-step-makes-the-right-node-unsure.md)
- [fixes13a-5, fixes13a-3: a key of the future executed, and again after the player's move](fixes13a-5-key-executes-twice-after-a-move.md)
- [fixes13a-6: a key that had got `key_expired` executed later](fixes13a-6-expired-key-executes-later.md)
- [fixes13b-1: a repeated control still undid a later one of its key's millisecond](fixes13b-1-control-has-two-versions.md)
- [fixes13b-2: low bids on a hot auction with a buyout price took minutes, or failed](fixes13b-2-low-bids-refused.md)
- [fixes13b-3: overlapping runs of `bulk grant` both reported a player as `done`](fixes13b-3-overlapping-bulk-grants.md)
- [fixes13c-1: after `archive disable`, a cell's restore failed](fixes13c-1-disabled-archive-blocks-cell-restore.md)
- [fixes13c-2: a new key reset the archive's settings](fixes13c-2-key-change-resets-settings.md)
- [fixes13c-3: a new key left no record or marker if the nodes' directories were moved](fixes13c-3-key-change-with-moved-directories.md)
- [fixes13c-4: a cell that was down needed the previous location beyond the retention](fixes13c-4-lost-cell-needs-previous-location.md)
- [fixes13c-5: a restored cell got no history after a change of the location](fixes13c-5-location-change-before-history-fetch.md)
- [fixes13c-6: the marker of `archive disable` outlasted c57a456f's `enable`](fixes13c-6-marker-outlasts-rollback.md)
- [fixes13c-7: a restore did not repeat a predecessor's failed request](fixes13c-7-predecessor-request-not-repeated.md)
- [fixes13c-8: a return to an earlier location was reported as a loss](fixes13c-8-return-to-location-reports-loss.md)
- [fixes13c-9: `archive show` called an added region that had served "not started"](fixes13c-9-served-region-called-not-started.md)
- [index2-1: after a paused cell resumed, a far region omitted the other cells' new listings](index2-1-resumed-cell-interrupts-feeds.md)
- [fixes9c-3: the promise check ended without a verdict after a long chain of moves](fixes9c-3-promise-check-without-a-verdict.md)
- [index2-2: at a light load, a node gained small blob files without a limit](index2-2-blob-files-accumulate.md)
- [fixes14a-2: idle watches of remote listings delayed shared reads](fixes14a-2-idle-watches-delay-shared-reads.md)
- [fixes14a-1: a job at a steady rate lost a third of its calls](fixes14a-1-steady-job-loses-calls.md)
- [fixes14a-4: retries for a crashed cell saturate a TypeScript process (open)](fixes14a-4-retries-saturate-typescript.md)
- [fixes15a-1: `enable` copied an unreadable checkpoint, and marked its shard as copied](fixes15a-1-copy-skips-damaged-chunk.md)
- [fixes15a-2: the marker of a copy outlived the cell's return](fixes15a-2-copied-cell-returns.md)
- [fixes15a-3: a stale `archive.last.toml` overrode the authority's file](fixes15a-3-stale-last-settings.md)
- [fixes15a-4: a copy, and a file that arrived later, were reported as a loss](fixes15a-4-late-file-after-copy.md)
- [fixes15a-5: while a cell is down, the previous location stays named (open)](fixes15a-5-down-cell-keeps-record.md)
- [fixes14d-1: a region followed a held wrong step during a short cut](fixes14d-1-cut-region-follows-a-held-step.md)
- [fixes14d-2: a rolling restart accepted a held wrong step of under 4 minutes](fixes14d-2-rolling-restart-accepts-a-held-step.md)
- [fixes15b-1: during a cut, idle watches of remote listings delayed local writes](fixes15b-1-watches-delay-writes-during-a-cut.md)
- [Two tests failed on a loaded machine](two-tests-depend-on-the-load.md)
- [fixes16a-2 and fixes16a-3: a steady job loses calls beside an outage, or after a pause (open)](fixes16a-2-steady-job-beside-an-outage.md)
- [core17-1, core17-2: a player's rejection hid a service's later write under its key](core17-1-rejection-hides-a-service-write.md)
- [lag-1: a new leader without a readable backlog reported too small a lag](lag-1-estimate-without-a-backlog.md)
- [clients17-1: `add-region` broke the overview of an open console](clients17-1-added-region-breaks-the-overview.md)
- [clients17-2: a console tab whose token cannot write forgot an undecided write's key](clients17-2-scoped-tab-forgets-a-key.md)
- [clients17-5: the recipes reported an error for a write that then executed](clients17-5-recipe-reports-error-for-pending-write.md)
- [fixes14b-1: removed rows defeated the salvage of live state](fixes14b-1-removed-rows-defeat-the-salvage.md)
- [A full retry queue failed the calls of a steady TypeScript or C# job](full-retry-queue-fails-a-job.md)
- [clients17-3: a read with a long URL was retried until its timeout](clients17-3-long-url-is-retried.md)
- [clients17-4: a write was executed for another player after its request object was reused](clients17-4-reused-request-pays-another-player.md)
- [limits17-1: trail reads after many operator grants exhausted the nodes' memory](limits17-1-trail-reads-copy-actions.md)
- [limits17-2: one subject's narrow property searches got others' searches refused](limits17-2-costly-filters-block-searches.md)
- [limits17-3: each page of an item's history scanned all its entries on a shard that it had left](limits17-3-item-history-rescans.md)
- [limits17-4: a stream reported a restore that never happened](limits17-4-empty-claims-expire-stream.md)
- [limits17-5: large trades that expired together stalled writes](limits17-5-large-trade-expiry.md)
- [fixes18c-3: large offers return more slowly after a cut (open)](fixes18c-3-deferred-offers-drain-slowly.md)
- [operator17-1: a restored region accepts revoked tokens](operator17-1-restored-region-accepts-revoked-tokens.md)
- [operator17-2: an added region whose machines never start cannot be given others](operator17-2-added-region-never-starts.md)
- [operator17-3: one lost link makes a whole region bypass its standby (open)](operator17-3-one-lost-link-ends-protection.md)
- [operator17-4: `status` advises the lossy procedures although the lossless one is available](operator17-4-override-before-cell-restore.md)
- [fixes18b-2: during a move, nothing repaired the source's live state](fixes18b-2-move-prevents-state-repair.md)
- [fixes18a-1: `bid_too_low` after a drop's auction has been read as cancelled](fixes18a-1-cancelled-drop-bid-too-low.md)
- [fixes18a-2: a floor outlasts its auction if the bidder's timestamps are slow](fixes18a-2-floor-aged-by-slow-clock.md)
- [archive-2: an outage of the previous location hides a returned cell's uploads (open)](archive-2-outage-hides-returned-cell.md)
- [fixes18b-1: after two changes, `archive show` hid a location with a cell's only writes](fixes18b-1-second-change-hides-location.md)
- [fixes18b-3: a longer retention made a deleted location needed again](fixes18b-3-longer-retention-revives-location.md)
- [fixes18d-1: calls for a recovered region lost their retries to another's outage](fixes18d-1-skipped-retries-fail-calls.md)
- [fixes18d-2: a restart of TypeScript's backlog counted as progress](fixes18d-2-backlog-restart-counts-as-progress.md)
- [fixes18f-1: two wiped nodes of a cell accept a revoked token (open)](fixes18f-1-two-wiped-nodes-accept-a-revoked-token.md)
- [fixes18f-2: concurrent `token revoke` commands lost entries of the authority's copy](fixes18f-2-concurrent-revocations-are-not-recorded.md)
- [fixes18e-1: large offers of a party on another shard stalled writes at their expiry](fixes18e-1-remote-offers-expire-together.md)
- [fixes18e-2: long property searches got others' searches refused (partly open)](fixes18e-2-long-searches-block-searches.md)
- [fixes18e-3: an idle node refused the rest of a batch of searches](fixes18e-3-idle-node-refuses-batch.md)
- [fixes19b-1: `bench` counted a removal's delay as a bystander's latency](fixes19b-1-bench-times-a-removal-as-a-bystander.md)
- [fixes19c-1: a standby's late upload made a deleted location needed again](fixes19c-1-late-standby-revives-location.md)
- [fixes19c-2: `add-region` made a deleted location needed again](fixes19c-2-added-region-revives-location.md)
- [fixes19a-1: after a cell's restore, a tombstone of the earlier life prevented a repair](fixes19a-1-earlier-life-tombstone.md)
- [fixes19a-2: before finalization, a move's source deleted the only logs of acknowledged writes](fixes19a-2-version-4-deletes-salvage-copy.md)
- [fixes19a-3: a shard that moved back reinstalled deleted replicas (open without a tombstone)](fixes19a-3-returning-shard-installs-deleted-replica.md)
- [fixes21a-1: the refusal of an old salvage copy also ends the archive's repair (open)](fixes21a-1-refused-copy-ends-the-repair.md)
- [fixes21b-1: `add-region` can make a deleted location needed again without a warning (open)](fixes21b-1-added-region-revives-location-silently.md)
- [A stopping node logged that it could not repair from the archive](shutdown-logs-a-failed-repair.md)
- [fixes22-1: `add-region` checks the majorities by stale reports (open)](fixes22-1-added-region-uses-stale-reports.md)
