// The search has one goroutine, and the race detector slows it tenfold.
//go:build !race

package deletionmodel

import (
	"flag"
	"strings"
	"testing"
)

var isSlow = flag.Bool("slow", false, "also check the large bounds")

// parseSets turns "ABC ABD" into two sets.
func parseSets(text string) (sets []nodeSet) {
	for _, names := range strings.Fields(text) {
		var set nodeSet
		for _, name := range names {
			set |= 1 << (name - 'A')
		}
		sets = append(sets, set)
	}
	return sets
}

func createBounds(cells, placements string, changeCount, demotionCount, faultCount uint8) bounds {
	return bounds{cells: parseSets(cells), placements: parseSets(placements), changeCount: changeCount, demotionCount: demotionCount, faultCount: faultCount}
}

func (b bounds) withLegacyStart() bounds { b.startsLegacy = true; return b }
func (b bounds) withRemovals() bounds    { b.removesNodes = true; return b }
func (b bounds) withDiskFaultsAfter(changeCount uint8) bounds {
	b.faultlessChangeCount = changeCount
	return b
}
func (b bounds) withoutOldDisks() bounds { b.omitsOldDisks = true; return b }

var (
	// version4Rule is that of commit c57a456f.
	version4Rule = rule{guard: guardTopology, repairsOnlyPlacement: true, fillsFromPlacement: true}
	productRule  = rule{hasTombstones: true, readiness: readyAfterRefresh, overrideScope: scopeRegion, trustsRegionForRemovedVoter: true}
	markerRule   = rule{guard: guardLossMarker, readiness: readyIfNoMember, overrideScope: scopeRegion}
)

func modifyRule(base rule, modify func(*rule)) rule {
	modify(&base)
	return base
}

type testCase struct {
	name    string
	rule    rule
	bounds  bounds
	checked outcome
	isSlow  bool
}

func runCases(t *testing.T, expectsOutcome bool, cases []testCase) {
	for _, test := range cases {
		t.Run(test.name, func(t *testing.T) {
			if test.isSlow && !*isSlow {
				t.Skip("needs -slow")
			}
			t.Parallel()
			result := searchStates(test.rule, test.bounds, test.checked)
			t.Logf("%s: state_count=%d outcome=%d\n%s", test.name, result.stateCount, result.outcome, strings.Join(result.trace, "\n"))
			if (result.outcome != 0) != expectsOutcome {
				t.Errorf("outcome=%d, but expectsOutcome=%t", result.outcome, expectsOutcome)
			}
		})
	}
}

func TestVersion4RuleFails(t *testing.T) {
	unsaved := modifyRule(version4Rule, func(r *rule) { r.hasUnsavedTopology = true })
	runCases(t, true, []testCase{
		{"unsaved_topology", unsaved, createBounds("ABC DEF", "ABC DEF", 6, 1, 1).withDiskFaultsAfter(6), outcomeStaleSubstitution, false},
		{"deleted_replica_ends_quarantine", version4Rule, createBounds("ABCD", "ABC ABD", 4, 0, 1), outcomeStaleLeader, false},
		{"deleted_replica_is_substituted", version4Rule, createBounds("ABCD", "ABC ABD", 8, 1, 1), outcomeStaleSubstitution, false},
		{"deleted_replica_permits_override", version4Rule, createBounds("ABCD", "ABC ABD", 4, 0, 1).withoutOldDisks(), outcomeStaleOverride, false},
		{"lost_voter_is_ready", version4Rule, createBounds("ABCD", "ABC ABD", 1, 0, 2).withoutOldDisks(), outcomeNoCopy, false},
		{"removed_node_permits_override", version4Rule, createBounds("ABCD", "ABC ABD", 4, 0, 1).withRemovals().withoutOldDisks(), outcomeStaleOverride, false},
		{"emptied_departing_node_ends_quarantine", modifyRule(version4Rule, func(r *rule) { r.hasTombstones = true }), createBounds("ABCD", "ABC ABD", 4, 0, 2), outcomeStaleLeader, false},
		{"demoted_source_replica_is_removed", version4Rule, createBounds("ABC DEF", "ABC DEF", 3, 1, 0), outcomeNeededReplicaRemoved, false},
		{"quorum_of_two_cells", modifyRule(version4Rule, func(r *rule) { r.readiness, r.repairsOnlyPlacement = readyIfNoMember, false }), createBounds("ABC DEF", "ABC DEF", 5, 1, 2).withDiskFaultsAfter(5), outcomeUnsafe, false},
		{"emptied_source_node_is_ready", version4Rule, createBounds("ABC DEF", "ABC DEF", 1, 0, 2).withoutOldDisks(), outcomeNoCopy, false},
		{"survivor_needs_operator", version4Rule, createBounds("ABC DEF", "ABC DEF", 4, 1, 1), outcomeNeedsOperator, false},
	})
}

func TestWeakerRulesFail(t *testing.T) {
	vary := func(modify func(*rule)) rule { return modifyRule(productRule, modify) }
	withoutRefresh := vary(func(r *rule) { r.readiness = readyIfNoMember })
	replacement := createBounds("ABCD", "ABC ABD", 4, 0, 1)
	runCases(t, true, []testCase{
		{"whole_placement", rule{guard: guardWholePlacement}, createBounds("ABC DEF", "ABC DEF ABC", 4, 0, 1), outcomeUnsafe, false},
		{"no_refresh", withoutRefresh, createBounds("ABCD", "ABC ABD", 4, 0, 2), outcomeUnsafe, false},
		{"no_refresh_with_old_guards", modifyRule(withoutRefresh, func(r *rule) { r.guard = guardTopology }), createBounds("ABCD", "ABC ABD", 4, 0, 2), outcomeUnsafe, false},
		{"no_refresh_after_upgrade", withoutRefresh, replacement.withLegacyStart(), outcomeUnsafe, false},
		{"unconfirmed_refresh", vary(func(r *rule) { r.readiness = readyAfterUnconfirmedRefresh }), createBounds("ABCD", "ABC ABD ABC", 8, 0, 2), outcomeStaleLeader, false},
		{"unsynced_tombstone", vary(func(r *rule) { r.hasUnsyncedTombstones = true }), replacement, outcomeUnsafe, false},
		{"tombstone_dropped_on_join", vary(func(r *rule) { r.dropsTombstoneOnJoin = true }), createBounds("ABCD", "ABC ABD ABC", 5, 0, 1), outcomeUnsafe, false},
		{"override_with_placement_majority", vary(func(r *rule) { r.overrideScope = scopePlacementMajority }), replacement.withRemovals().withoutOldDisks(), outcomeStaleOverride, false},
		{"override_with_placement", vary(func(r *rule) { r.overrideScope = scopePlacement }), createBounds("ABCD EFG", "ABC ABD EFG", 5, 0, 1).withRemovals().withoutOldDisks(), outcomeStaleOverride, false},
		{"ready_beside_lost_member", vary(func(r *rule) { r.isReadyBesideLostMember = true }), createBounds("ABC", "ABC", 2, 0, 3), outcomeNeedsOperator, false},
		{"vacancy_filled_from_placement", vary(func(r *rule) { r.fillsFromPlacement = true }), createBounds("ABC DEF", "ABC DEF", 5, 1, 2).withDiskFaultsAfter(5), outcomeUnsafe, false},
		{"removed_voter_without_demoted_node", vary(func(r *rule) { r.exemptsOnlyLearner = true }), createBounds("ABCD", "ABC ABD", 5, 1, 2).withRemovals().withDiskFaultsAfter(2), outcomeUnsafe, false},
		{"removed_voter_without_other_cells", vary(func(r *rule) { r.exemptsOtherCells = true }), createBounds("ABC DEF", "ABC DEF", 6, 1, 1).withRemovals().withDiskFaultsAfter(6), outcomeUnsafe, false},
		{"loss_marker_needs_operator", markerRule, replacement, outcomeNeedsOperator, false},
	})
}

func TestControlsHold(t *testing.T) {
	runCases(t, false, []testCase{
		{"move_with_saved_topology", version4Rule, createBounds("ABC DEF", "ABC DEF", 6, 1, 1), outcomeUnsafe, true},
		{"version4_rule_without_faults", version4Rule, createBounds("ABCD", "ABC ABD", 8, 1, 0), outcomeUnsafe | outcomeStaleOverride, false},
		{"version4_rule_without_departures", version4Rule, createBounds("ABC", "ABC", 8, 1, 2), outcomeUnsafe, false},
		{"loss_marker_replacement", markerRule, createBounds("ABCD", "ABC ABD", 8, 1, 2), outcomeUnsafe, true},
	})
}

func TestProductRuleHolds(t *testing.T) {
	const checked = outcomeUnsafe | outcomeStaleOverride | outcomeNeedsOperator | outcomeNeededReplicaRemoved
	runCases(t, false, []testCase{
		{"replacement", productRule, createBounds("ABCD", "ABC ABD", 4, 0, 2).withRemovals(), checked, false},
		{"move_with_one_fault_in_each_cell", productRule, createBounds("ABC DEF", "ABC DEF", 5, 1, 2).withDiskFaultsAfter(5), checked, true},
		{"start_of_move", productRule, createBounds("ABC DEF", "ABC DEF", 3, 1, 2).withoutOldDisks(), checked, false},
		{"repair", productRule, createBounds("ABC", "ABC", 10, 1, 3), checked, true},
		{"replacement_with_demotion", productRule, createBounds("ABCD", "ABC ABD", 8, 1, 2).withRemovals(), checked, true},
		{"removal_after_demotion", productRule, createBounds("ABCD", "ABC ABD", 8, 1, 1).withRemovals().withDiskFaultsAfter(6), checked, true},
		{"removal_after_move", productRule, createBounds("ABC DEF", "ABC DEF", 6, 1, 2).withRemovals().withDiskFaultsAfter(6), outcomeUnsafe, true},
		{"return", productRule, createBounds("ABCD", "ABC ABD ABC", 8, 0, 3), checked, true},
		{"upgrade", productRule, createBounds("ABCD", "ABC ABD", 8, 1, 2).withLegacyStart(), checked, true},
		{"move", productRule, createBounds("ABC DEF", "ABC DEF", 4, 0, 2), checked, true},
		{"move_with_demotion", productRule, createBounds("ABC DEF", "ABC DEF", 6, 1, 1), checked, true},
		{"move_with_three_faults", productRule, createBounds("ABC DEF", "ABC DEF", 4, 0, 3), checked, true},
		{"move_and_back", productRule, createBounds("ABC DEF", "ABC DEF ABC", 8, 0, 1), checked, true},
		{"replacement_and_move", productRule, createBounds("ABCD EFG", "ABC ABD EFG", 5, 0, 1).withRemovals(), checked, true},
		{"cell_of_five", productRule, createBounds("ABCDEFG", "ABCDE ABCFG", 4, 0, 2), checked, true},
	})
}
