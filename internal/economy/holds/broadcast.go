package holds

import (
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/apply"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/flat"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/records"
)

const recordBroadcast = 'b'

// broadcastTimeout bounds the wait for a region that seemed reachable. It exceeds a failover and a round trip.
const broadcastTimeout = 5 * time.Second

// The tags of a broadcast record's optional fields.
const (
	broadcastTagConfirmationDeadline = iota + 1
	broadcastTagSuperseded
	broadcastTagSupersededBy
)

// broadcast has the acknowledgements of one setting, from format.Version2. It is
// keyed by the ID of its hold, and outlives the hold until the last one has arrived.
type broadcast struct {
	outstandingCounts [topology.MaxRegionCount]uint32
	// unreachable has the regions from which no acknowledgement was requested.
	unreachable topology.RegionSet
	// superseded has the regions in which a shard has acknowledged with another value, and supersededBy the highest version of those.
	superseded   topology.RegionSet
	supersededBy hlc.Timestamp
	// deadline is zero after the timeout.
	deadline hlc.Timestamp
	timer    flat.Handle
	// confirmationDeadline is that of LimitBroadcast, from format.Version3.
	confirmationDeadline hlc.Timestamp
}

func (b *broadcast) getOutstandingRegions() (regions topology.RegionSet) {
	for region, count := range b.outstandingCounts {
		if count > 0 {
			regions = regions.With(topology.RegionID(region))
		}
	}
	return regions
}

// Broadcast logs an operator's action on reference with its parameters, and sends
// setting to every shard. The command stays pending until those of the reachable
// regions have applied it, or for broadcastTimeout. Its result names the other regions.
func (t *Table) Broadcast(request *command.Command, operator *holdings.Player, reference uint64, parameters string, setting []byte) command.Result {
	t.StartBroadcast(request, operator, reference, parameters, setting)
	return command.NewResult(command.CodePending)
}

// StartBroadcast is Broadcast for a caller that needs the ID of the hold.
func (t *Table) StartBroadcast(request *command.Command, operator *holdings.Player, reference uint64, parameters string, setting []byte) (holdID uint64) {
	holdID = t.PrepareBroadcast(request, operator, reference, parameters)
	t.SendBroadcast(holdID, setting)
	return holdID
}

// PrepareBroadcast is StartBroadcast for a caller that calls SendBroadcast in a later entry.
func (t *Table) PrepareBroadcast(request *command.Command, operator *holdings.Player, reference uint64, parameters string) (holdID uint64) {
	operator = t.holdings.LogOperatorAction(request, operator, reference, parameters)
	return t.createHold(request, operator, reference, t.context.Shard).Key
}

// SendBroadcast sends the setting of a hold from PrepareBroadcast.
func (t *Table) SendBroadcast(holdID uint64, setting []byte) {
	hold := t.rows.Find(holdID)
	t.rows.Edit(hold)
	t.sendSetting(hold, setting)
}

func (t *Table) sendSetting(hold *Hold, setting []byte) {
	sent := broadcast{deadline: t.context.Clock.Now.Add(broadcastTimeout)}
	for _, shard := range t.context.Layout.ListShards() {
		notice := message.Notice{Kind: message.KindSetting, Player: t.context.GetPlayerID(hold.Value.Account), Payload: setting}
		if !t.context.Superseded.OmitsSettingDates {
			// The receiver compares it with deadlines, which are in cell time. A timestamp includes any region's lead.
			notice.Arguments.Signed = int64(t.context.Clock.Now)
		}
		if t.context.CheckResponsive(shard).Code == 0 {
			notice.HoldID = hold.Key
			hold.Value.acknowledgementCount++
			sent.outstandingCounts[shard.Region()]++
		} else {
			sent.unreachable = sent.unreachable.With(shard.Region())
		}
		t.messages.SendNotice(shard, &notice)
	}
	if !t.context.Superseded.OmitsBroadcastTimeout {
		created := t.broadcasts.Insert(hold.Key)
		created.Value = sent
		t.startBroadcastTimer(created)
	}
}

func (t *Table) startBroadcastTimer(target *records.Row[broadcast]) {
	target.Value.timer = t.context.Timers.Add(flat.Timer{Deadline: target.Value.deadline, ID: target.Key, Kind: apply.TimerBroadcast})
}

// AcknowledgeSetting answers a message.KindSetting that this shard has applied. supersededBy is message.Settlement.SupersededBy.
func (t *Table) AcknowledgeSetting(notice *message.Notice, supersededBy hlc.Timestamp) {
	if notice.HoldID != 0 {
		t.messages.SendSettlement(&message.Settlement{Player: notice.Player, HoldID: notice.HoldID, Result: command.Succeeded, SupersededBy: supersededBy})
	}
}

// SettleBroadcast broadcasts the settlement's Setting if it has one, and otherwise counts
// an acknowledgement. It settles hold once none is outstanding, or after the timeout.
func (t *Table) SettleBroadcast(hold *Hold, settlement *message.Settlement) {
	value := t.rows.Edit(hold)
	if len(settlement.Setting) > 0 {
		t.sendSetting(hold, settlement.Setting)
		return
	}
	if value.acknowledgementCount > 0 {
		value.acknowledgementCount--
	}
	remaining, isTracked := t.countAcknowledgement(settlement)
	if isTracked {
		settlement.Result.SetUnconfirmedRegions(remaining.unreachable | remaining.superseded | remaining.getOutstandingRegions())
	}
	if remaining.supersededBy != 0 {
		settlement.Result.SetSupersededBy(remaining.supersededBy)
	}
	if remaining.confirmationDeadline != 0 {
		settlement.Result.SetConfirmationDeadline(remaining.confirmationDeadline)
	}
	if value.acknowledgementCount == 0 || isTracked && remaining.deadline == 0 {
		if !t.context.Superseded.OmitsSettingDates {
			// The last acknowledgement to arrive may be older than another. The result's consistency token must cover all.
			settlement.Result.SetDecision(&t.context.Clock, t.context.Shard.Region())
		}
		t.Settle(hold, settlement)
	}
}

// AcceptLateAcknowledgement reports whether settlement, whose hold has ended, acknowledges a broadcast after its timeout.
func (t *Table) AcceptLateAcknowledgement(settlement *message.Settlement) bool {
	_, isAwaited := t.countAcknowledgement(settlement)
	return isAwaited
}

func (t *Table) countAcknowledgement(settlement *message.Settlement) (remaining broadcast, isAwaited bool) {
	target := t.broadcasts.Find(settlement.HoldID)
	if target == nil {
		return remaining, false
	}
	value, region := t.broadcasts.Edit(target), settlement.Result.Region
	if value.outstandingCounts[region]--; settlement.SupersededBy != 0 {
		value.superseded, value.supersededBy = value.superseded.With(region), max(value.supersededBy, settlement.SupersededBy)
	}
	if remaining = target.Value; remaining.getOutstandingRegions() == 0 {
		t.context.Timers.Remove(remaining.timer)
		t.broadcasts.Remove(target)
	}
	return remaining, true
}

// ExpireBroadcast handles apply.TimerBroadcast. One more acknowledgement, from
// this shard, makes the operation's own Settle complete the hold.
func (t *Table) ExpireBroadcast(holdID uint64) {
	value, hold := t.broadcasts.Edit(t.broadcasts.Find(holdID)), t.rows.Edit(t.rows.Find(holdID))
	t.context.Timers.Remove(value.timer)
	value.deadline, value.timer = 0, 0
	value.outstandingCounts[t.context.Shard.Region()]++
	t.AcknowledgeSetting(&message.Notice{Player: t.context.GetPlayerID(hold.Account), HoldID: holdID}, 0)
}

func appendBroadcast(buffer []byte, source *records.Row[broadcast]) []byte {
	for _, count := range source.Value.outstandingCounts {
		buffer = records.AppendIntegers(buffer, uint64(count))
	}
	buffer = records.AppendIntegers(buffer, uint64(source.Value.unreachable), uint64(source.Value.deadline))
	buffer = wire.AppendOptional(buffer, broadcastTagConfirmationDeadline, uint64(source.Value.confirmationDeadline))
	buffer = wire.AppendOptional(buffer, broadcastTagSuperseded, uint64(source.Value.superseded))
	return wire.AppendOptional(buffer, broadcastTagSupersededBy, uint64(source.Value.supersededBy))
}

func (t *Table) loadBroadcast(decoder *wire.Decoder, target *records.Row[broadcast]) {
	value := &target.Value
	for region := range value.outstandingCounts {
		records.ReadInteger(decoder, &value.outstandingCounts[region])
	}
	records.ReadInteger(decoder, &value.unreachable)
	if records.ReadInteger(decoder, &value.deadline); value.deadline != 0 {
		t.startBroadcastTimer(target)
	}
	value.confirmationDeadline = hlc.Timestamp(decoder.ReadOptional(broadcastTagConfirmationDeadline))
	value.superseded = topology.RegionSet(decoder.ReadOptional(broadcastTagSuperseded))
	value.supersededBy = hlc.Timestamp(decoder.ReadOptional(broadcastTagSupersededBy))
}
