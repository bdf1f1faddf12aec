package drop

import (
	"github.com/cespare/xxhash/v2"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/holdings"
)

// admission decides, on a player's shard, who may buy, bid or enter.
type admission struct {
	*registry
	olderAuctions *supersededReports
}

func (a *admission) checkDropOpen(target *Drop) command.Result {
	switch {
	case target.Phase >= PhaseClosed:
		return command.NewResult(command.CodeDropClosed)
	case target.Phase == PhasePaused:
		return command.NewResult(command.CodeDropPaused)
	case a.Clock.Now < target.Terms.OpensAt:
		return command.Result{Code: command.CodeDropNotOpen, Value: int64(target.Terms.OpensAt)}
	}
	return command.Passed
}

// checkOpenForPlayer is checkDropOpen on the player's shard. It refuses, which leaves the key unused, if the opening may have passed.
func (a *admission) checkOpenForPlayer(target *Drop) command.Result {
	result := a.checkDropOpen(target)
	if result.Code == command.CodeDropNotOpen && target.Terms.OpensAt <= a.LatestTime {
		return command.NewResult(command.CodeUnavailable)
	}
	return result
}

// findOpenDrop returns the drop of a purchase or an entry, or the rejection.
func (a *admission) findOpenDrop(id uint64, needsDraw bool) (*Drop, command.Result) {
	switch target := a.Find(id); {
	case target == nil || !a.IsAnnounced(target):
		return nil, a.RejectUnknown(id, command.CodeDropNotFound)
	case target.Options.IsDraw() != needsDraw:
		return nil, command.NewResult(command.CodeWrongDropMode)
	default:
		return target, a.checkOpenForPlayer(target)
	}
}

// checkBuyer sets request.Debits to the price, and passes if buyer may claim a copy.
func (a *admission) checkBuyer(target *Drop, request *command.Command, buyer *holdings.Player) command.Result {
	if result := a.checkEligibility(target, buyer); result.Code != 0 {
		return result
	}
	if result := a.Holdings.CheckPayment(request, buyer, target.Currency, target.Price); result.Code != 0 {
		return result
	}
	return a.checkPlayerLimit(target, buyer)
}

func (a *admission) checkEligibility(target *Drop, owner *holdings.Player) command.Result {
	switch asset := target.Options.EligibilityAsset; {
	case !target.IncludesRegion(a.Layout, a.Shard.Region()):
		return command.NewResult(command.CodeNotEligible)
	case asset != 0 && a.Holdings.GetBalance(owner, asset) == 0:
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
func (a *admission) ChangeClaimCount(owner *holdings.Player, target uint64, change int32) {
	parent := a.findByTarget(target)
	if target != parent.ID {
		a.olderAuctions.changeBidCount(parent, change)
		if previous, current := a.Holdings.ChangeCount(owner, target, change); previous != 0 && current != 0 {
			return
		}
	}
	a.Holdings.ChangeCount(owner, parent.getLimitKey(), change)
}

func (a *admission) checkPlayerLimit(target *Drop, owner *holdings.Player) command.Result {
	if a.Holdings.GetCount(owner, target.getLimitKey()) >= target.Terms.PlayerLimit {
		return command.Result{Code: command.CodePlayerLimit, Value: int64(target.Terms.PlayerLimit)}
	}
	return command.Passed
}

// isRejectedByClockLag reports whether result is drop_not_open although the buy's receivedAt is not before the opening.
// The node that dated the buy had measured its time, which this shard's leader may not have.
func (r *registry) isRejectedByClockLag(result command.Result, receivedAt hlc.Timestamp) bool {
	return result.Code == command.CodeDropNotOpen && !r.Superseded.IgnoresBuyDatesAtOpening && receivedAt >= hlc.Timestamp(result.Value)
}

// isDatedBeforeOpening reports whether a buy reached its node before a scheduled opening. A slow path must not turn it into the first one.
func (d *Drop) isDatedBeforeOpening(request *command.Command) bool {
	return !d.IsOfVersion1() && request.ReceivedAt != 0 && request.ReceivedAt < d.Terms.OpensAt && d.Terms.OpensAt > d.createdAt
}
