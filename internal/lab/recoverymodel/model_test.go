// The search has one goroutine, and the race detector slows it tenfold.
//go:build !race

package recoverymodel

import (
	"flag"
	"slices"
	"strings"
	"testing"
)

var includesSlow = flag.Bool("slow", false, "include the checks that take up to minutes and several GiB each")

const outcomeNone = ""

var (
	// product is the rule of package replication.
	product = rule{repeatsReports: true, awaitsLearners: true, releasesLearner: true, maxSubstitutedSetSize: 2, omitsUncommittedTail: true, copiesLaterLog: true}

	// singleRound has every behavior of product but omitsUncommittedTail and copiesLaterLog, in fewer states.
	singleRound    = rule{awaitsLearners: true, releasesLearner: true}
	votersOnly     = rule{}
	oneSilent      = rule{silentCount: 1}
	increment      = rule{silentCount: 1, fence: fenceIncrement}
	barrier        = rule{silentCount: 1, fence: fenceBarrier}
	barrierPreVote = rule{silentCount: 1, fence: fenceBarrier, hasDurablePreVote: true}
	vector         = rule{silentCount: 1, fence: fenceVector}
)

// A plan has each replica's part in the successive configurations. Leaders make
// those changes, and the first replica starts as the leader of term 1.
type plan [][maxConfigurationCount]membership

const both = voter | outgoing

var (
	fiveVoters = plan{{voter}, {voter}, {voter}, {voter}, {voter}}
	// The fourth replica replaces the third.
	promotion        = plan{{voter, both}, {voter, both}, {voter, outgoing}, {learner, voter}}
	directRemoval    = plan{{both, voter}, {both, voter}, {outgoing, 0}, {voter, voter}}
	removalAsLearner = plan{{both, voter, voter}, {both, voter, voter}, {outgoing, learner, 0}, {voter, voter, voter}}
	removalOfLeader  = plan{{outgoing, learner}, {both, voter}, {both, voter}, {voter, voter}}
	// A node is removed before its successor starts, which leaves two voters. The successor then joins them.
	shrinkage         = plan{{voter, both, voter}, {voter, both, voter}, {voter, outgoing, learner}}
	shrinkageEnd      = plan{{both, voter, voter}, {both, voter, voter}, {outgoing, learner, 0}}
	shrinkageOfLeader = plan{{outgoing, learner}, {both, voter}, {both, voter}}
	regrowth          = plan{{voter, both, voter}, {voter, both, voter}, {learner, voter, voter}}
	shrinkageOfFive   = plan{{both, voter}, {both, voter}, {both, voter}, {both, voter}, {outgoing, learner}}
	// Two replicas replace two others.
	partialMove = plan{{voter, both}, {voter, outgoing}, {voter, outgoing}, {learner, voter}, {learner, voter}}
)

type check struct {
	name string
	rule
	bounds
	plan plan
	// roles, if set, makes this an availability check: it asks whether replicas
	// that start in these roles can commit.
	roles    []role
	expected string
	// startsCommitted starts with the first change committed and in every log, but applied nowhere.
	startsCommitted bool
	// startsSettled also has an entry after that change committed by the first two replicas, which have applied the change.
	startsSettled bool
	// damaged, if set, lists the only replicas that can get an old disk.
	damaged []int
	// secondCell lists the replicas that are not in the first cell.
	secondCell []int
	isSlow     bool
}

func newBounds(replicaCount int, termCount, logLength, oldDiskCount, restartCount, powerLossCount uint8) bounds {
	return bounds{
		replicaCount: replicaCount, termCount: termCount, logLength: logLength,
		oldDiskCount: oldDiskCount, restartCount: restartCount, powerLossCount: powerLossCount,
		hasUnsyncedTail: restartCount+powerLossCount > 0,
	}
}

func (b bounds) keepTerm() bounds {
	b.keepsTerm = true
	return b
}

func (b bounds) restartLeadersOnly() bounds {
	b.restartsLeadersOnly = true
	return b
}

func (b bounds) allowChanges(changeCount uint8) bounds {
	b.changeCount = changeCount
	return b
}

func (c check) createInitialState() (initial state) {
	for index := range c.replicaCount {
		self := &initial.replicas[index]
		if self.memberships[0] = voter; c.plan != nil {
			self.memberships, self.term, self.hasVoted = c.plan[index], c.initialTerm, true
		}
		self.hasReliableDisk = c.damaged != nil && !slices.Contains(c.damaged, index)
		if slices.Contains(c.secondCell, index) {
			self.cell = 1
		}
		if c.startsCommitted {
			self.log[0] = 1 | entryChangeBit
			initial.terms[1] = termHistory{commitLength: 1, log: self.log}
			initial.replicas[0].peers[index].counted = 1
		}
		if c.startsSettled && index < 2 {
			self.log[1], self.configuration = 1|1<<entryConfigurationShift, 1
		}
		if c.roles != nil {
			self.role = c.roles[index]
		}
	}
	if c.startsSettled {
		initial.terms[1] = termHistory{commitLength: 2, log: initial.replicas[0].log}
		initial.replicas[0].peers[0].counted, initial.replicas[0].peers[1].counted = 2, 2
	}
	if c.plan != nil && c.roles == nil {
		initial.replicas[0].role, initial.terms[1].leaderCount = roleLeader, 1
		if c.omitsUncommittedTail {
			initial.replicas[0].ledTerm = 1
		}
	}
	return initial
}

// runChecks logs a shortest schedule for each violation or commit.
func runChecks(t *testing.T, checks []check) {
	for _, target := range checks {
		t.Run(target.name, func(t *testing.T) {
			if target.isSlow && !*includesSlow {
				t.Skip("needs -slow")
			}
			if target.plan != nil {
				target.initialTerm = 1
			}
			findOutcome := findViolation
			if target.roles != nil {
				findOutcome = findCommit
			}
			result := (&model{rule: target.rule, bounds: target.bounds}).searchStates(target.createInitialState(), findOutcome)
			t.Logf("outcome=%q state_count=%d\n%s", result.outcome, result.stateCount, strings.Join(result.trace, "\n"))
			if result.outcome != target.expected {
				t.Errorf("outcome=%q; expected %q", result.outcome, target.expected)
			}
		})
	}
}

// The arguments of newBounds are replicas, terms, entries, old disks, restarts and power losses.

func TestProductRuleIsSafe(t *testing.T) {
	t.Parallel()
	runChecks(t, []check{
		{name: "2", rule: product, bounds: newBounds(2, 3, 1, 2, 1, 1)},
		{name: "3", rule: product, bounds: newBounds(3, 2, 1, 1, 0, 0)},
		{name: "3-two-entries", rule: product, bounds: newBounds(3, 3, 2, 1, 0, 0), isSlow: true},
		{name: "3-power-loss", rule: product, bounds: newBounds(3, 3, 1, 1, 0, 1), isSlow: true},
		{name: "3-two-old-disks", rule: product, bounds: newBounds(3, 3, 1, 2, 1, 0), isSlow: true},
		{name: "3-two-old-disks-and-two-entries", rule: product, bounds: newBounds(3, 2, 2, 2, 0, 0), isSlow: true},
		{name: "5-votes", rule: singleRound, bounds: newBounds(5, 2, 0, 1, 0, 0)},
		{name: "5", rule: product, bounds: newBounds(5, 2, 1, 1, 0, 0), isSlow: true},
		{name: "5-restart", rule: singleRound, plan: fiveVoters, bounds: leaderRestartOfFive, isSlow: true},
	})
}

var (
	leaderRestartOfFive = newBounds(5, 2, 1, 1, 1, 0).keepTerm().restartLeadersOnly()
	oneChange           = newBounds(4, 2, 1, 1, 0, 0).allowChanges(1)
	oneChangeAndEntry   = newBounds(4, 2, 2, 1, 0, 0).allowChanges(1)
	twoChanges          = newBounds(4, 2, 3, 1, 0, 0).allowChanges(2)
)

// newLearnerRemoval checks the second of two successive changes, from the moment at which it may be proposed.
func newLearnerRemoval(name string, limits bounds, damaged int, isSlow bool) check {
	return check{name: name, rule: product, plan: removalAsLearner, bounds: limits, startsCommitted: true, startsSettled: true, damaged: []int{damaged}, isSlow: isSlow}
}

func TestProductRuleIsSafeDuringMembershipChanges(t *testing.T) {
	t.Parallel()
	runChecks(t, []check{
		{name: "committed-promotion", rule: singleRound, plan: promotion, bounds: oneChange, startsCommitted: true, damaged: []int{0}},
		{name: "committed-removal", rule: singleRound, plan: removalAsLearner, bounds: oneChange, startsCommitted: true, damaged: []int{0}},
		{name: "promotion", rule: product, plan: promotion, bounds: oneChange, isSlow: true},
		{name: "promotion-and-entry", rule: product, plan: promotion, bounds: oneChangeAndEntry, startsCommitted: true, damaged: []int{0}, isSlow: true},
		{name: "removal", rule: product, plan: removalAsLearner, bounds: oneChange, isSlow: true},
		{name: "removal-and-entry", rule: product, plan: removalAsLearner, bounds: oneChangeAndEntry, startsCommitted: true, damaged: []int{0}, isSlow: true},
		{name: "removal-of-leader", rule: product, plan: removalOfLeader, bounds: oneChangeAndEntry, startsCommitted: true, damaged: []int{1}, isSlow: true},
		newLearnerRemoval("learner-removal-without-old-disk", newBounds(4, 2, 3, 0, 0, 0).allowChanges(2), 0, false),
		newLearnerRemoval("learner-removal-one-term", newBounds(4, 1, 3, 1, 0, 0).allowChanges(2), 1, false),
		newLearnerRemoval("learner-removal-old-leader", twoChanges, 0, true),
		newLearnerRemoval("learner-removal-old-voter", twoChanges, 1, true),
		newLearnerRemoval("learner-removal-old-learner", twoChanges, 2, true),
		newLearnerRemoval("learner-removal-old-lagging-voter", twoChanges, 3, true),
		{
			name: "partial-move", rule: product, plan: partialMove, bounds: newBounds(5, 2, 1, 1, 0, 0).allowChanges(1),
			startsCommitted: true, damaged: []int{0}, isSlow: true,
		},
	})
}

func TestProductRuleIsSafeWithoutARemovedNodesSuccessor(t *testing.T) {
	t.Parallel()
	oneChange, oneChangeAndEntry := newBounds(3, 2, 1, 1, 0, 0).allowChanges(1), newBounds(3, 2, 2, 1, 0, 0).allowChanges(1)
	twoChanges := newBounds(3, 2, 3, 1, 0, 0).allowChanges(2)
	runChecks(t, []check{
		{name: "shrinkage", rule: product, plan: shrinkage, bounds: oneChange},
		{name: "demotion", rule: product, plan: shrinkageEnd, bounds: oneChange},
		{name: "regrowth", rule: product, plan: regrowth, bounds: oneChange},
		{name: "demotion-of-leader", rule: product, plan: shrinkageOfLeader, bounds: oneChangeAndEntry, isSlow: true},
		{name: "shrinkage-and-demotion", rule: product, plan: shrinkage, bounds: twoChanges, isSlow: true},
		{name: "demotion-and-removal", rule: product, plan: shrinkageEnd, bounds: twoChanges, isSlow: true},
		{name: "whole-regrowth", rule: product, plan: regrowth, bounds: twoChanges, isSlow: true},
		{name: "demotion-and-restart", rule: product, plan: shrinkageEnd, bounds: newBounds(3, 2, 2, 1, 1, 0).allowChanges(1), isSlow: true},
		{
			name: "demotion-of-five", rule: product, plan: shrinkageOfFive, bounds: newBounds(5, 2, 1, 1, 0, 0).allowChanges(1),
			startsCommitted: true, damaged: []int{0}, isSlow: true,
		},
	})
}

// Each check omits one part of the product's rule.
func TestWeakerRulesAreUnsafe(t *testing.T) {
	t.Parallel()
	runChecks(t, []check{
		{name: "three-reports-forgotten-entry", rule: oneSilent, plan: fiveVoters, bounds: newBounds(5, 2, 1, 1, 0, 0).keepTerm(), expected: outcomeLostEntry},
		{name: "three-reports-forgotten-vote", rule: oneSilent, bounds: newBounds(5, 2, 0, 1, 0, 0), expected: outcomeTwoLeaders},
		{name: "one-report-of-two", rule: oneSilent, bounds: newBounds(3, 3, 1, 1, 0, 0).keepTerm(), expected: outcomeLostEntry},
		{name: "early-ready", rule: rule{isReadyEarly: true}, bounds: newBounds(3, 3, 1, 2, 1, 0), expected: outcomeLostEntry, isSlow: true},
		{
			name: "single-round", rule: singleRound, plan: removalOfLeader, bounds: oneChangeAndEntry,
			startsCommitted: true, damaged: []int{1}, expected: outcomeLostEntry, isSlow: true,
		},
		{name: "any-log-copied", rule: rule{copiesLaterLog: true, copiesAnyLog: true}, bounds: newBounds(3, 3, 2, 1, 1, 0).keepTerm(), expected: outcomeLostEntry, isSlow: true},
		{name: "voters-only", rule: votersOnly, plan: promotion, bounds: oneChange, startsCommitted: true, damaged: []int{0}, expected: outcomeTwoLeaders},
		{name: "direct-removal", rule: singleRound, plan: directRemoval, bounds: oneChange, startsCommitted: true, damaged: []int{0}, expected: outcomeTwoLeaders},
	})
}

// These rules try to do without one report. journal/quarantine.md compares them.
func TestAlternativeRules(t *testing.T) {
	t.Parallel()
	vectorWithoutVotes, vectorWithLocalCounter := vector, vector
	vectorWithoutVotes.omitsVectorFromVotes, vectorWithLocalCounter.hasLocalCounter = true, true
	runChecks(t, []check{
		{name: "increment", rule: increment, bounds: newBounds(5, 3, 1, 1, 0, 0).keepTerm(), expected: outcomeLostEntry, isSlow: true},
		{name: "barrier", rule: barrier, bounds: newBounds(5, 2, 1, 1, 0, 0), expected: outcomeTwoLeaders, isSlow: true},
		{name: "barrier-pre-vote", rule: barrierPreVote, bounds: newBounds(5, 2, 1, 1, 0, 0), isSlow: true},
		{name: "barrier-pre-vote-of-three", rule: barrierPreVote, bounds: newBounds(3, 3, 1, 1, 0, 0).keepTerm(), expected: outcomeLostEntry},
		{name: "vector", rule: vector, bounds: newBounds(5, 2, 1, 1, 0, 0), isSlow: true},
		{name: "vector-of-three", rule: vector, bounds: newBounds(3, 3, 1, 1, 0, 0).keepTerm(), expected: outcomeLostEntry},
		{name: "vector-without-votes", rule: vectorWithoutVotes, bounds: newBounds(5, 2, 1, 1, 0, 0), expected: outcomeTwoLeaders, isSlow: true},
		{name: "vector-with-local-counter", rule: vectorWithLocalCounter, bounds: newBounds(5, 1, 1, 1, 1, 0), expected: outcomeTwoLeaders, isSlow: true},
	})
}

func TestAvailability(t *testing.T) {
	t.Parallel()
	newCheck := func(name string, variant rule, expected string, roles ...role) check {
		return check{name: name, rule: variant, bounds: newBounds(len(roles), 1, 1, 0, 0, 0), roles: roles, expected: expected}
	}
	const absent, restarted, running = roleAbsent, roleQuarantined, roleFollower
	runChecks(t, []check{
		newCheck("3-power-loss", product, outcomeCommit, restarted, restarted, restarted),
		newCheck("3-restart-and-absent", product, outcomeNone, absent, restarted, running),
		newCheck("2-restart", product, outcomeCommit, restarted, running),
		newCheck("5-restart-and-absent", product, outcomeCommit, absent, restarted, running, running, running),
		newCheck("5-two-restarts-and-absent", product, outcomeNone, absent, restarted, restarted, running, running),
		newCheck("5-two-restarts-and-absent-vector", vector, outcomeCommit, absent, roleQuerying, roleQuerying, running, running),
	})
}
