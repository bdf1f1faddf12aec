//go:build !race

package recoverymodel

import "testing"

// A silent voter passes through joint consensus, learner and suspended learner, and returns in the
// opposite order. A plan has at most two changes, so the plans overlap; model_test.go has the first two of each direction.
var (
	suspensionOfThree = plan{{both, voter, voter}, {both, voter, voter}, {outgoing, learner, suspended}}
	resumptionOfThree = plan{{voter, voter, both}, {voter, voter, both}, {suspended, learner, voter}}
	// The learner returns at once, while it may still act as a voter of the joint configuration.
	interruptedDemotion = plan{{both, voter, both}, {both, voter, both}, {outgoing, learner, voter}}
	repeatedSuspension  = plan{{voter, voter, voter}, {voter, voter, voter}, {learner, suspended, learner}}
	suspendedOfThree    = plan{{voter}, {voter}, {suspended}}

	demotionOfFive  = plan{{voter, both}, {voter, both}, {voter, both}, {voter, both}, {voter, outgoing}}
	promotionOfFive = plan{{voter, both}, {voter, both}, {voter, both}, {voter, both}, {learner, voter}}
	suspendedOfFive = plan{{voter}, {voter}, {voter}, {voter}, {suspended}}

	// A voter is demoted while a learner exists: its node's next replica, or the destination of a move.
	demotionBesideLearner = plan{{both, voter}, {both, voter}, {outgoing, learner}, {learner, learner}}
	// A learner fills one of two vacancies in a cell of five, which raises the quorum from two to three.
	promotionToFour = plan{{voter, both}, {voter, both}, {voter, both}, {learner, voter}}

	// Three voters have the smallest quorum that can omit one of them, so these plans have the shortest violations.
	suspensionOfFour = plan{{both, voter, voter}, {both, voter, voter}, {outgoing, learner, suspended}, {both, voter, voter}}
	resumptionOfFour = plan{{voter, voter, both}, {voter, voter, both}, {voter, voter, both}, {suspended, learner, voter}}
	directSuspension = plan{{both, voter}, {both, voter}, {outgoing, suspended}, {voter, voter}}
	directPromotion  = plan{{voter, both}, {voter, both}, {voter, outgoing}, {suspended, voter}}
)

func (b bounds) emptyDisks() bounds {
	b.hasEmptyDisks = true
	return b
}

func TestDemotionIsSafe(t *testing.T) {
	t.Parallel()
	twoChangesOfThree, oneChangeOfFive := newBounds(3, 2, 3, 1, 0, 0).allowChanges(2), newBounds(5, 2, 1, 1, 0, 0).allowChanges(1)
	runChecks(t, []check{
		{name: "suspended", rule: product, plan: suspendedOfThree, bounds: newBounds(3, 2, 1, 1, 1, 0)},
		{name: "suspended-power-loss", rule: product, plan: suspendedOfThree, bounds: newBounds(3, 3, 2, 1, 0, 1), isSlow: true},
		{name: "settled-suspension", rule: product, plan: suspensionOfThree, bounds: twoChangesOfThree, startsCommitted: true, startsSettled: true, damaged: []int{0}},
		{name: "suspension", rule: product, plan: suspensionOfThree, bounds: twoChangesOfThree, isSlow: true},
		{name: "resumption", rule: product, plan: resumptionOfThree, bounds: twoChangesOfThree, isSlow: true},
		{name: "interrupted-demotion", rule: product, plan: interruptedDemotion, bounds: twoChangesOfThree, isSlow: true},
		{name: "repeated-suspension", rule: product, plan: repeatedSuspension, bounds: twoChangesOfThree, isSlow: true},
		{
			name: "suspension-of-four", rule: product, plan: suspensionOfFour, bounds: twoChanges,
			startsCommitted: true, startsSettled: true, damaged: []int{1}, isSlow: true,
		},
		{
			name: "resumption-of-four", rule: product, plan: resumptionOfFour, bounds: twoChanges,
			startsCommitted: true, startsSettled: true, damaged: []int{1}, isSlow: true,
		},
		{name: "demotion-beside-learner", rule: product, plan: demotionBesideLearner, bounds: oneChange, isSlow: true},
		{name: "promotion-to-four", rule: product, plan: promotionToFour, bounds: oneChange, isSlow: true},
		{name: "demotion-of-five", rule: product, plan: demotionOfFive, bounds: oneChangeOfFive, startsCommitted: true, damaged: []int{0}, isSlow: true},
		{name: "promotion-of-five", rule: product, plan: promotionOfFive, bounds: oneChangeOfFive, startsCommitted: true, damaged: []int{0}, isSlow: true},
		{name: "suspended-of-five", rule: product, plan: suspendedOfFive, bounds: newBounds(5, 2, 1, 1, 0, 0), damaged: []int{0, 1}, isSlow: true},
	})
}

func TestSubstitutionOfLostVoterIsSafe(t *testing.T) {
	t.Parallel()
	limits := newBounds(3, 2, 3, 1, 0, 0).allowChanges(2).emptyDisks()
	runChecks(t, []check{
		{name: "suspended", rule: product, plan: suspendedOfThree, bounds: newBounds(3, 3, 1, 1, 1, 0).emptyDisks()},
		{name: "demotion", rule: product, plan: shrinkage, bounds: limits},
		{name: "suspension", rule: product, plan: suspensionOfThree, bounds: limits},
		{name: "resumption", rule: product, plan: resumptionOfThree, bounds: limits},
		{name: "promotion", rule: product, plan: regrowth, bounds: limits},
		{name: "demotion-beside-learner", rule: product, plan: demotionBesideLearner, bounds: oneChange.emptyDisks()},
		{name: "demotion-and-restart", rule: product, plan: shrinkage, bounds: newBounds(3, 3, 2, 1, 1, 0).allowChanges(1).emptyDisks(), isSlow: true},
	})
}

// Each check omits one step of a demotion, or one condition of a substitution.
func TestWeakerDemotionsAreUnsafe(t *testing.T) {
	t.Parallel()
	withoutProof, inAnySet := product, product
	withoutProof.substitutesSilentVoter, inAnySet.maxSubstitutedSetSize = true, 3
	runChecks(t, []check{
		{name: "direct-suspension", rule: product, plan: directSuspension, bounds: oneChange, startsCommitted: true, damaged: []int{0}, expected: outcomeTwoLeaders},
		{name: "direct-promotion", rule: product, plan: directPromotion, bounds: oneChange, startsCommitted: true, damaged: []int{0}, expected: outcomeTwoLeaders},
		{name: "silent-voter", rule: withoutProof, plan: suspendedOfThree, bounds: newBounds(3, 2, 0, 0, 0, 0), expected: outcomeTwoLeaders},
		{name: "set-of-three", rule: inAnySet, bounds: newBounds(3, 1, 0, 1, 0, 0).emptyDisks(), expected: outcomeTwoLeaders},
	})
}

func TestAvailabilityWithDemotedVoter(t *testing.T) {
	t.Parallel()
	newCheck := func(name string, members plan, expected string, roles ...role) check {
		return check{name: name, rule: product, plan: members, bounds: newBounds(len(roles), 2, 1, 0, 0, 0), roles: roles, expected: expected}
	}
	const absent, lost, restarted, running = roleAbsent, roleLost, roleQuarantined, roleFollower
	runChecks(t, []check{
		newCheck("3-restart-before-suspension", plan{{voter}, {voter}, {learner}}, outcomeNone, restarted, running, absent),
		newCheck("3-restart", suspendedOfThree, outcomeCommit, restarted, running, absent),
		newCheck("3-power-loss", suspendedOfThree, outcomeCommit, restarted, restarted, absent),
		newCheck("3-empty-disk", suspendedOfThree, outcomeCommit, lost, restarted, absent),
		newCheck("3-voter-absent", suspendedOfThree, outcomeNone, absent, running, running),
		newCheck("5-two-restarts", suspendedOfFive, outcomeCommit, restarted, restarted, running, running, absent),
		newCheck("5-second-absent", suspendedOfFive, outcomeCommit, absent, running, running, running, absent),
	})
}
