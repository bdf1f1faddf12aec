//go:build !race

package recoverymodel

import "testing"

// The source cell has demoted one of its three voters, or the destination lacks one.
var (
	jointFromTwoVoters = plan{{outgoing}, {outgoing}, {voter}, {voter}, {voter}}
	jointToTwoVoters   = plan{{outgoing}, {outgoing}, {outgoing}, {voter}, {voter}}
)

func TestOneOldDiskInEachCellOfAMove(t *testing.T) {
	t.Parallel()
	votes, entries := newBounds(5, 2, 0, 2, 0, 0), newBounds(5, 2, 1, 2, 0, 0).keepTerm()
	runChecks(t, []check{
		{name: "voters-of-two-cells", rule: product, bounds: newBounds(3, 2, 1, 2, 0, 0).keepTerm(), secondCell: []int{2}, expected: outcomeLostEntry},
		{name: "joint-votes", rule: singleRound, plan: jointFromTwoVoters, bounds: votes, secondCell: []int{2, 3, 4}, damaged: []int{0, 2}},
		{name: "joint-from-two-voters", rule: singleRound, plan: jointFromTwoVoters, bounds: entries, secondCell: []int{2, 3, 4}, damaged: []int{0, 2}, isSlow: true},
		{name: "joint-to-two-voters", rule: singleRound, plan: jointToTwoVoters, bounds: entries, secondCell: []int{3, 4}, damaged: []int{0, 3}, isSlow: true},
	})
}
