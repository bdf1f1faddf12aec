package drop

import (
	"bytes"
	"slices"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/objectid"
	"github.com/sulvane/sunreach/internal/economy/records"
)

// DrawProtocol takes a draw from the close of its entries to its outcome; see Draw.
type DrawProtocol struct {
	*registry
	entries *EntryBook
	// secretSeeds has, by ID, the secrets of the draws of this shard that still take entries anywhere.
	secretSeeds records.Table[command.DrawSeed]
}

func newDrawProtocol(drops *registry, entries *EntryBook) *DrawProtocol {
	p := &DrawProtocol{registry: drops, entries: entries}
	p.secretSeeds.Register(&p.Records, recordSecretSeed, records.Codec[command.DrawSeed]{Append: appendSecretSeed, Load: loadSecretSeed})
	return p
}

// IsDrawSettled reports whether every entry has had its copy or refund: in the world on the creator's shard, and otherwise on this one.
func (p *DrawProtocol) IsDrawSettled(target *Drop) bool {
	if p.Shard != topology.GetObjectCreator(target.ID) {
		return target.Draw.stage >= stageSettled
	}
	shardCount := 0
	for region := range topology.RegionID(len(target.layout)) {
		shardCount += target.countDrawShards(region)
	}
	return int(target.Draw.Tally.settledShardCount) == shardCount
}

func (p *DrawProtocol) fireDrawTimer(id uint64) {
	target := p.Find(id)
	switch p.markDirty(target); target.Draw.stage {
	case stageOpen:
		p.deadlines.advanceEntryWindow(target)
	case stageReported:
		p.deadlines.releaseSeed(target)
	case stageSettling:
		p.entries.settleEntries(target)
	default:
		p.entries.pruneEntries(target)
	}
}

// closeEntries ends stageOpen with proceed, unless the shard takes no part in the draw.
func (p *DrawProtocol) closeEntries(target *Drop, proceed func(*Drop)) {
	if p.setDrawTimer(target, 0); p.IsCreator(target) || target.IncludesRegion(p.Layout, p.Shard.Region()) {
		proceed(target)
	} else {
		target.Draw.stage = stagePruned
	}
}

// sendClose includes the definition, which has the round and the pauses that the shard has counted.
func (p *DrawProtocol) sendClose(target *Drop) {
	p.Messages.SendNotice(topology.GetObjectCreator(target.ID), &message.Notice{
		Kind: message.KindDrawClosed, Target: target.ID, Arguments: message.Arguments{Unsigned: uint64(target.Draw.EntryCount)}, Payload: target.append(nil),
	})
	target.Draw.stage = stageReported
}

func (p *DrawProtocol) applyDrawClosed(notice *message.Notice) error {
	decoder := wire.NewDecoder(notice.Payload)
	closed := readDefinition(&decoder, p.Layout)
	if decoder.Err() != nil {
		return decoder.Err()
	}
	if target := p.deadlines.learnDrop(closed); closed.round == target.round && p.hasSecretSeed(target) {
		p.deadlines.countClose(target, closed, notice)
	}
	return nil
}

// addClose counts a shard's close in the current round, and its entries.
func (p *DrawProtocol) addClose(target *Drop, notice *message.Notice) {
	tally := &target.Draw.Tally
	tally.roundEntryCount += notice.Arguments.Unsigned
	tally.EntryCount = max(tally.EntryCount, tally.roundEntryCount)
	tally.reportCounts[notice.Source.Region()]++
	p.countDrawChange(target)
	p.markDirty(target)
}

// endIfCancelled refunds the entries of a cancelled draw, unless the shard has closed them and so awaits the outcome.
func (p *DrawProtocol) endIfCancelled(target *Drop) {
	if target.Phase != PhaseCancelled {
		return
	}
	if target.Draw.IsOpen() {
		p.closeEntries(target, p.entries.beginSettlement)
	}
	if p.IsCreator(target) && !target.Draw.Tally.hasOutcome {
		p.sendOutcome(target, false)
	}
}

// renewSerials gives a restored draw new serials, because the world may have issued its own after the backup.
// If the shard may not allocate them yet, it sets the draw's timer and returns false.
func (p *DrawProtocol) renewSerials(target *Drop, definition *Definition) (isReady bool) {
	if p.setDrawTimer(target, 0); !p.isFromBackup(target) {
		return true
	}
	count := uint64(target.Terms.StockCount)
	if p.CheckIDs(objectid.Serial, count).Code != 0 {
		p.setDrawTimer(target, p.Clock.Now.Add(minBlockedInterval))
		return false
	}
	definition.FirstSerial = p.AllocateIDs(objectid.Serial, count)
	definition.Version++
	return true
}

// sendSeed ends the last round, and removes the secret.
func (p *DrawProtocol) sendSeed(target *Drop, seed command.DrawSeed) {
	state := target.Draw
	state.seed, state.hasSeed, state.Tally.reportCounts = seed, true, [topology.MaxRegionCount]uint32{}
	p.secretSeeds.Remove(p.secretSeeds.Find(target.ID))
	for _, shard := range target.ListDrawShards() {
		p.Messages.SendNotice(shard, &message.Notice{Kind: message.KindDrawSeed, Target: target.ID, Payload: slices.Concat(state.seed[:], state.seedInputs)})
	}
}

func (p *DrawProtocol) applyDrawSeed(notice *message.Notice) error {
	target := p.Find(notice.Target)
	state := target.Draw
	if state.hasSeed = true; copy(state.seed[:], notice.Payload) != len(state.seed) {
		return wire.ErrMalformed
	}
	state.seedInputs = bytes.Clone(notice.Payload[len(state.seed):])
	tickets := make([]ticket, state.EntryCount)
	for index := range state.EntryCount {
		account, _ := p.entries.ReadEntry(target, index)
		tickets[index] = p.computeTicket(target, p.GetPlayerID(account))
	}
	state.lowest = selectLowest(tickets, int(target.Terms.StockCount))
	p.markDirty(target)
	p.sendReport(target)
	return nil
}

func (p *DrawProtocol) sendReport(target *Drop) {
	state := target.Draw
	p.Messages.SendNotice(topology.GetObjectCreator(target.ID), &message.Notice{
		Kind: message.KindDrawReport, Target: target.ID, Arguments: message.Arguments{Unsigned: uint64(state.EntryCount)}, Payload: appendPlayers(nil, state.lowest),
	})
	state.stage, state.lowest = stageReported, nil
}

func (p *DrawProtocol) applyDrawReport(notice *message.Notice) error {
	target, decoder := p.Find(notice.Target), wire.NewDecoder(notice.Payload)
	tally := &target.Draw.Tally
	// Until a sealed draw's seed is sent, a report is from before the draw was sealed.
	if tally.hasOutcome || p.hasSecretSeed(target) {
		return nil
	}
	tally.lowest = p.readTickets(target, &decoder, tally.lowest)
	slices.SortFunc(tally.lowest, compareTickets)
	tally.lowest = tally.lowest[:min(len(tally.lowest), int(target.Terms.StockCount))]
	if !target.isSealed() {
		tally.EntryCount += notice.Arguments.Unsigned
	}
	tally.reportCounts[notice.Source.Region()]++
	p.countDrawChange(target)
	if p.markDirty(target); len(target.ListAwaitedRegions()) == 0 {
		p.sendOutcome(target, true)
	}
	return decoder.Err()
}

// sendOutcome is the one decision of a draw. Unless isDecided, it is cancelled and has no winner.
func (p *DrawProtocol) sendOutcome(target *Drop, isDecided bool) {
	tally, winners := &target.Draw.Tally, map[topology.ShardID]map[uint64]uint64{}
	if isDecided {
		for rank, winner := range tally.lowest {
			shard := p.Shards.GetPlayerShard(winner.player)
			if winners[shard] == nil {
				winners[shard] = map[uint64]uint64{}
			}
			winners[shard][winner.player.Account] = target.FirstSerial + uint64(rank)
		}
		tally.WinnerCount = uint32(len(tally.lowest))
	}
	tally.hasOutcome, tally.lowest = true, nil
	if secret := p.secretSeeds.Find(target.ID); secret != nil {
		p.secretSeeds.Remove(secret)
	}
	definition, totals := target.Definition, message.Arguments{}
	if !p.Superseded.SharesDrawSeeds && isDecided {
		definition = p.deadlines.announceWinners(target)
		totals = message.Arguments{Unsigned: tally.EntryCount, Signed: int64(tally.WinnerCount)}
	}
	for _, shard := range target.ListDrawShards() {
		// The definition makes a shard that has not reported learn of the cancellation first.
		payload := appendSerials(wire.AppendBool(definition.append(nil), isDecided), winners[shard])
		p.Messages.SendNotice(shard, &message.Notice{Kind: message.KindDrawOutcome, Target: target.ID, Arguments: totals, Payload: payload})
	}
}

func (p *DrawProtocol) applyDrawOutcome(notice *message.Notice) error {
	decoder := wire.NewDecoder(notice.Payload)
	definition, isDecided, serials := readDefinition(&decoder, p.Layout), decoder.ReadBool(), readSerials(&decoder)
	if decoder.Err() != nil {
		return decoder.Err()
	}
	if target := p.deadlines.learnDrop(definition); target.Draw.stage == stageReported {
		if totals := notice.Arguments; totals.Unsigned != 0 {
			target.Draw.Tally.EntryCount, target.Draw.Tally.WinnerCount = totals.Unsigned, uint32(totals.Signed)
		}
		target.Draw.IsDecided, target.Draw.serials = isDecided, serials
		p.entries.beginSettlement(target)
	}
	return nil
}

func (p *DrawProtocol) applyDrawSettled(notice *message.Notice) error {
	target := p.Find(notice.Target)
	target.Draw.Tally.settledShardCount++
	p.markDirty(target)
	return nil
}

// GetClosingTime returns when a draw's entries have closed on this shard, or a lower bound if they are open.
func (p *DrawProtocol) GetClosingTime(target *Drop) hlc.Timestamp {
	return p.deadlines.getClosingTime(target)
}

// IsPartlyClosed reports, on the creator's shard, whether some shards have closed the entries of target and others have not.
func (p *DrawProtocol) IsPartlyClosed(target *Drop) bool {
	return p.hasSecretSeed(target) && slices.Max(target.Draw.Tally.reportCounts[:]) > 0 && len(target.ListAwaitedRegions()) > 0
}
