package sequencer

import (
	"fmt"
	"strings"
	"testing"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/worker/workertest"
)

func TestEntryHasFewClaimsOfAPlayerWithManyDeliveries(t *testing.T) {
	t.Parallel()
	const claimCount, collector = 100, "east:2"
	var limits, units strings.Builder
	stackCount := 0
	for _, asset := range catalog.GetDefault().ListAssets() {
		if asset.Kind == catalog.KindStackable && !asset.IsSoulbound {
			fmt.Fprintf(&limits, "amounts {asset: %q quantity: %d}", asset.Name, asset.BalanceLimit)
			fmt.Fprintf(&units, "amounts {asset: %q quantity: 1}", asset.Name)
			stackCount++
		}
	}
	s := newTestShard(t)
	s.proposeWrite(1, fmt.Sprintf(`player: %q mint {reason: "test" %s}`, collector, &limits))
	s.proposeWrite(2, fmt.Sprintf(`mint {reason: "test" %s}`, &units))
	s.proposeWrite(3, fmt.Sprintf(`transfer {recipient: %q %s}`, collector, &units))
	s.finishCycle()
	s.RequireCodes(t, command.CodeOK, command.CodeOK, command.CodeOK)

	for index := range claimCount {
		s.sequencer.AcceptCall(s.replica.NewWrite(t, 10+index, fmt.Sprintf("player: %q claim_deliveries {}", collector)))
	}
	bystander := s.proposeWrite(4, workertest.MintGold)
	s.finishCycle()
	if count, maxCount := len(s.Completed)-1, maxEntryCost/stackCount+1; count > maxCount || bystander.Result.Code != command.CodeOK {
		t.Fatalf("the entry has %d claims of %d stacks, and code=%v for a later mint; expected at most %d and ok", count, stackCount, bystander.Result.Code, maxCount)
	}
	for s.sequencer.HasWork() {
		s.sequencer.Propose(false)
		s.finishCycle()
	}
	for _, call := range s.Completed {
		if call.Result.Code != command.CodeOK || len(s.Completed) != claimCount+1 {
			t.Fatalf("one of %d completed calls has code=%v, expected %d with ok", len(s.Completed), call.Result.Code, claimCount+1)
		}
	}
}
