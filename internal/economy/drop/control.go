package drop

import (
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/holds"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/objectid"
)

// minPostponementLead is how long before the opening a drop can last be postponed, so that every reachable region hears of it in time.
const minPostponementLead = time.Second

func (s *Set) reserveCreate(request *command.Command, operator *holdings.Player) command.Result {
	terms := request.Drop
	if result := s.CheckAssetKind(terms.Item, catalog.KindUnique); result.Code != 0 {
		return result
	}
	if result := s.CheckAssetKind(request.Currency, catalog.KindCurrency); result.Code != 0 {
		return result
	}
	if result := s.checkTimes(terms.OpensAt, request.DropOptions.AnnouncesAt); result.Code != 0 {
		return result
	}
	if result := s.CheckListingDuration(request.DurationMilliseconds, &request.Auction); result.Code != 0 && s.Version >= format.Version2 {
		return result
	}
	if result := s.checkEligibilityAsset(request.DropOptions.EligibilityAsset); result.Code != 0 {
		return result
	}
	for kind, count := range [...]uint32{objectid.Serial: terms.StockCount + terms.AuctionCount, objectid.Drop: 1, objectid.DropAuction: terms.AuctionCount} {
		if result := s.CheckIDs(objectid.Kind(kind), uint64(count)); result.Code != 0 {
			return result
		}
	}
	if weights := terms.RegionWeights[:len(s.Layout)]; slices.Max(weights) == 0 {
		for index := range weights {
			if request.DropOptions.IncludesRegion(topology.RegionID(index)) {
				weights[index] = 1
			}
		}
	}
	terms.OpensAt = max(terms.OpensAt, s.Clock.Now)
	definition := Definition{
		ID: s.IDs.AllocateIDs(objectid.Drop, 1), Version: 1, Terms: terms, Currency: request.Currency, Price: request.Price,
		FirstSerial:          s.IDs.AllocateIDs(objectid.Serial, uint64(terms.StockCount+terms.AuctionCount)),
		firstAuctionSequence: s.IDs.AllocateDropAuctions(uint64(terms.AuctionCount)),
		Auction:              request.Auction, AuctionDurationMilliseconds: request.DurationMilliseconds,
	}
	if s.Version >= format.Version2 {
		definition.Terms.BucketsPerRegion = 1 // One queue orders all of a region's buyers.
		definition.layout, definition.Options, definition.createdAt = s.Layout, request.DropOptions, s.Clock.Now
		switch {
		case !definition.Options.IsDraw():
		case s.Version >= format.Version3:
			s.sealDraw(&definition, request.DrawSeed)
		default:
			definition.seed = request.DrawSeed
		}
	}
	if s.Version >= format.Version3 {
		definition.restoredAt = s.EpochClock.RestoredAt
	}
	return s.Holds.Broadcast(request, operator, definition.ID, "", definition.appendSetting(nil))
}

// settleCreate adds the drop's ID to each acknowledgement, of which the last is the result.
func (s *Set) settleCreate(hold *holds.Hold, settlement *message.Settlement) {
	result := command.NewObjectResult(hold.Value.Target)
	result.Timestamp, result.TimestampLead, result.Region = settlement.Result.Timestamp, settlement.Result.TimestampLead, settlement.Result.Region
	settlement.Result = result
	s.Holds.SettleBroadcast(hold, settlement)
}

// controlArguments are those of the request of control_drop.
type controlArguments struct {
	action  command.DropAction
	opensAt hlc.Timestamp
}

func (a controlArguments) encode() message.Arguments {
	return message.Arguments{Unsigned: uint64(a.action), Signed: int64(a.opensAt)}
}

func decodeControlArguments(encoded message.Arguments) controlArguments {
	return controlArguments{command.DropAction(encoded.Unsigned), hlc.Timestamp(encoded.Signed)}
}

func (s *Set) reserveControl(request *command.Command, operator *holdings.Player) command.Result {
	decider, exists := s.Shards.FindObjectShard(request.Target)
	if !exists {
		return command.NewResult(command.CodeDropNotFound)
	}
	if result := s.checkTimes(request.Drop.OpensAt, 0); result.Code != 0 {
		return result
	}
	arguments, parameters := controlArguments{request.DropAction, request.Drop.OpensAt}, "action="+request.DropAction.String()
	target := s.byID[request.Target]
	if request.NotAfter != 0 && arguments.action != command.DropActionReschedule && s.findByTarget(request.Target) == nil {
		// A request to the creator could change the phase after request.NotAfter.
		return s.RejectUnknown(request.Target, command.CodeDropNotFound)
	}
	if s.Version < format.Version2 || target == nil || arguments.action == command.DropActionReschedule {
		return s.Holds.SendOperatorRequest(request, operator, decider, parameters, arguments.encode())
	}
	// Any shard can change the phase, so a drop can be stopped while its creator is unreachable.
	definition, result := s.buildControlled(target, arguments)
	if result.Code != 0 {
		return result
	}
	if setting := s.listings.Switch.EncodeTradingSwitch(); s.Version >= format.Version3 && target.Terms.AuctionCount > 0 && setting != nil {
		s.sendSetting(setting) // The outages so far decide which auctions were due before the action.
	}
	holdID := s.Holds.StartBroadcast(request, operator, request.Target, parameters, definition.appendSetting(nil))
	if deadline := s.getConfirmationDeadline(target, &definition); deadline != 0 {
		s.Holds.LimitBroadcast(holdID, deadline)
	}
	return command.NewResult(command.CodePending)
}

// getConfirmationDeadline returns the time at which a region that lacks controlled wrongly announces
// target, or opens it despite a postponement. It is zero if there is no such time.
func (s *Set) getConfirmationDeadline(target *Drop, controlled *Definition) hlc.Timestamp {
	switch isPostponed := controlled.Terms.OpensAt > target.Terms.OpensAt; {
	case s.Version < format.Version3:
	case (isPostponed || controlled.Phase >= PhaseClosed) && target.Phase < PhaseClosed && !s.mayBeAnnounced(target):
		return target.Options.AnnouncesAt
	case isPostponed:
		return target.Terms.OpensAt
	}
	return 0
}

// decideControl changes the definition and returns it to the operator's shard,
// which broadcasts it.
func (s *Set) decideControl(request *message.Request) command.Result {
	target := s.byID[request.Target]
	if target == nil {
		return command.NewResult(command.CodeDropNotFound)
	}
	definition, result := s.buildControlled(target, decodeControlArguments(request.Arguments))
	if result.Code != 0 {
		return result
	}
	definition.Version++
	settlement := message.Settlement{Player: request.Player, HoldID: request.HoldID, Result: command.Succeeded, Setting: definition.appendSetting(nil)}
	settlement.Result.Value = int64(s.getConfirmationDeadline(target, &definition)) // See settleControl.
	s.learnDrop(&definition)
	s.Messages.SendSettlement(&settlement)
	return command.Passed
}

// settleControl does not count a region as confirmed that hears of the action after
// getConfirmationDeadline. The creator's settlement has that time as its Value.
func (s *Set) settleControl(hold *holds.Hold, settlement *message.Settlement) {
	deadline, holdID := hlc.Timestamp(settlement.Result.Value), hold.Key
	if s.Holds.SettleBroadcast(hold, settlement); len(settlement.Setting) > 0 && deadline != 0 {
		s.Holds.LimitBroadcast(holdID, deadline)
	}
}

// GetPhaseTimestamp returns the timestamp of the prevailing action, on which all shards agree once they have every action.
func (d *Definition) GetPhaseTimestamp() hlc.Timestamp { return d.phaseChangedAt }

var phasesByAction = map[command.DropAction]Phase{
	command.DropActionPause: PhasePaused, command.DropActionResume: PhaseActive,
	command.DropActionClose: PhaseClosed, command.DropActionCancel: PhaseCancelled,
}

// buildControlled returns the definition of target after an operator's action, or the rejection.
func (s *Set) buildControlled(target *Drop, arguments controlArguments) (Definition, command.Result) {
	definition := target.Definition
	switch {
	case definition.Phase == PhaseCancelled, definition.Phase == PhaseClosed && arguments.action != command.DropActionCancel:
		return definition, command.NewResult(command.CodeDropClosed)
	case arguments.action != command.DropActionReschedule:
		if definition.Phase = phasesByAction[arguments.action]; s.Version >= format.Version2 {
			definition.phaseChangedAt = max(s.Clock.Timestamp, definition.phaseChangedAt+1)
		}
		if s.Version >= format.Version3 {
			s.recordAction(&definition, target)
			definition.wasAnnounced = definition.Phase >= PhaseClosed && definition.Options.AnnouncesAt != 0 && s.mayBeAnnounced(target)
		}
	case !s.mayReschedule(target, arguments.opensAt):
		return definition, command.NewResult(command.CodeDropAlreadyOpen)
	default:
		if definition.isSealed() {
			definition.round++
		}
		if definition.Terms.OpensAt = max(arguments.opensAt, s.Clock.Now); !s.mayBeAnnounced(target) {
			definition.Options.AnnouncesAt = s.moveAnnouncement(target, arguments.opensAt)
		}
	}
	return definition, command.Passed
}

// mayReschedule runs on the creator's shard.
func (s *Set) mayReschedule(target *Drop, opensAt hlc.Timestamp) bool {
	switch now := s.Clock.Now; {
	case now >= target.Terms.OpensAt:
		return false
	case s.Version < format.Version3:
		return true
	case target.Draw != nil && !target.Draw.IsOpen(): // An operator has set the clock back.
		return false
	default:
		return opensAt <= target.Terms.OpensAt || now.Add(minPostponementLead) <= target.Terms.OpensAt
	}
}
