package admin

import (
	"cmp"
	"math/big"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

// StateLeader is the ReplicaStatus.State of a leader.
const StateLeader = "leader"

// StateFailed is the ReplicaStatus.State of a replica whose state machine has panicked. Its HaltReason has the cause.
const StateFailed = "failed"

// ListUnbalancedAssets returns the assets whose totals on replica violate
// held - debts = minted - sunk + received - sent.
func ListUnbalancedAssets(replica *sunreachv1.ReplicaStatus) []string {
	var assets []string
	for _, totals := range replica.Totals {
		inflow, outflow := sumDecimals(totals.Minted, totals.Received, cmp.Or(totals.Debts, "0")), sumDecimals(totals.Held, totals.Sunk, totals.Sent)
		if inflow == nil || outflow == nil || inflow.Cmp(outflow) != 0 {
			assets = append(assets, totals.Asset)
		}
	}
	return assets
}

// sumDecimals returns nil if a term is not a decimal integer.
func sumDecimals(terms ...string) *big.Int {
	var sum, value big.Int
	for _, term := range terms {
		if _, isValid := value.SetString(term, 10); !isValid {
			return nil
		}
		sum.Add(&sum, &value)
	}
	return &sum
}
