package drop

import (
	"github.com/cespare/xxhash/v2"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/holdings"
)

// checkEligibilityAsset checks that of a new drop, which may be zero.
func (s *Set) checkEligibilityAsset(id catalog.AssetID) command.Result {
	switch asset := s.Catalog.GetAsset(id); {
	case id == 0:
	case asset == nil || asset.Kind == catalog.KindUnique:
		return command.Result{Code: command.CodeUnknownAsset, Asset: id}
	case !asset.IsSoulbound:
		return command.NewArgumentResult(command.RuleEligibilityIsTradable, int64(id))
	}
	return command.Passed
}

func (s *Set) checkEligibility(target *Drop, owner *holdings.Player) command.Result {
	switch asset := target.Options.EligibilityAsset; {
	case !target.Options.IncludesRegion(s.Shard.Region()):
		return command.NewResult(command.CodeNotEligible)
	case asset != 0 && s.Holdings.GetBalance(owner, asset) == 0:
		return command.Result{Code: command.CodeNotEligible, Asset: asset}
	}
	return command.Passed
}

// getLimitKey returns the key of the player's count that the drop's limit applies to.
func (d *Drop) getLimitKey() uint64 {
	if d.Options.LimitGroup == "" {
		return d.ID
	}
	return xxhash.Sum64String(d.Options.LimitGroup)
}

// ChangeClaimCount maintains what the per-player limit counts. Under the drop's limit
// key is the number of copies that the player has, awaits or bids on. Under an
// auctioned copy's listing ID is the number of the player's bids on it, so that
// raising a bid counts once.
func (s *Set) ChangeClaimCount(owner *holdings.Player, target uint64, change int32) {
	parent := s.findByTarget(target)
	if target != parent.ID {
		s.changeBidCount(parent, change)
		if previous, current := s.Holdings.ChangeCount(owner, target, change); previous != 0 && current != 0 {
			return
		}
	}
	s.Holdings.ChangeCount(owner, parent.getLimitKey(), change)
}

func (s *Set) checkPlayerLimit(target *Drop, owner *holdings.Player) command.Result {
	if s.Holdings.GetCount(owner, target.getLimitKey()) >= target.Terms.PlayerLimit {
		return command.Result{Code: command.CodePlayerLimit, Value: int64(target.Terms.PlayerLimit)}
	}
	return command.Passed
}
