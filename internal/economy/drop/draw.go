package drop

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/draw"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/apply"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/flat"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/records"
)

// minBlockedInterval is the least time between the checks of a draw whose entries are blocked.
const minBlockedInterval = 100 * time.Millisecond

// stage is how far one shard has got with a draw. The values are part of the stored format.
type stage uint8

const (
	stageOpen stage = iota
	// stageReported has closed the entries for good, and only the creator's outcome ends it.
	stageReported
	stageSettling
	stageSettled
	// stagePruned has no entries any more.
	stagePruned
)

// Draw is one shard's state of a draw.
//
// Entries and their funds stay on the entrants' shards. At the close, each shard
// reports its lowest tickets, as many as the stock. The creator decides once it has
// every report, and tells each shard its winners. A shard that hears of a
// cancellation before it has reported never reports, so it may refund at once.
type Draw struct {
	// number identifies the draw on this shard, in the keys of its entries.
	number uint32
	stage  stage
	// ClosesAt includes the time for which entries were blocked until updatedAt,
	// when trading had been off for outageDuration in all.
	ClosesAt, updatedAt, outageDuration hlc.Timestamp
	// The first settledCount entries have had their copy or refund, from settledFrom on.
	EntryCount, settledCount uint32
	settledFrom              hlc.Timestamp
	// IsDecided says that the winners are known, so the seed is public. A cancelled draw may never be.
	IsDecided bool
	// serials has the copy of each winner of this shard, by account.
	serials map[uint64]uint64
	// lowest has this shard's lowest tickets while the entries are open. It is not stored.
	lowest []ticket
	dueAt  hlc.Timestamp
	timer  flat.Handle
	// Tally is zero, except on the creator's shard.
	Tally Tally
}

// Tally is what a draw's creator has heard from the shards.
type Tally struct {
	// reportCounts is indexed by region.
	reportCounts      [topology.MaxRegionCount]uint32
	EntryCount        uint64
	WinnerCount       uint32
	settledShardCount uint32
	// hasOutcome says that the shards have been told their winners, or that there are none.
	hasOutcome bool
	lowest     []ticket
}

type ticket struct {
	value  draw.Ticket
	player topology.PlayerID
}

func compareTickets(a, b ticket) int { return bytes.Compare(a.value[:], b.value[:]) }

func (s *Set) computeTicket(target *Drop, player topology.PlayerID) ticket {
	return ticket{draw.ComputeTicket(target.seed[:], s.Layout.FormatPlayer(player)), player}
}

// GetSeed returns the hash of a draw's seed, and the seed itself once the winners are decided.
func (d *Drop) GetSeed() (hash, seed []byte) {
	digest := draw.HashSeed(d.seed[:])
	if d.Draw.IsDecided {
		seed = bytes.Clone(d.seed[:])
	}
	return digest[:], seed
}

// ListDrawShards returns the shards that report entries: the creator, and then the others of the regions that take part.
func (d *Drop) ListDrawShards() []topology.ShardID {
	creator := topology.GetObjectCreator(d.ID)
	return append([]topology.ShardID{creator}, slices.DeleteFunc(d.layout.ListShards(), func(shard topology.ShardID) bool {
		return shard == creator || !d.Options.IncludesRegion(shard.Region())
	})...)
}

// ListAwaitedRegions returns, on the creator's shard, the regions whose reports the draw waits for.
func (d *Drop) ListAwaitedRegions() (regions []topology.RegionID) {
	var shardCounts [topology.MaxRegionCount]uint32
	for _, shard := range d.ListDrawShards() {
		shardCounts[shard.Region()]++
	}
	for region, count := range shardCounts {
		if d.Draw.Tally.reportCounts[region] < count {
			regions = append(regions, topology.RegionID(region))
		}
	}
	return regions
}

// IsOpen reports whether this shard has yet to close its entries.
func (d *Draw) IsOpen() bool { return d.stage == stageOpen }

// IsDrawSettled reports whether every entry has had its copy or refund: in the world on the creator's shard, and otherwise on this one.
func (s *Set) IsDrawSettled(target *Drop) bool {
	if s.Shard != topology.GetObjectCreator(target.ID) {
		return target.Draw.stage >= stageSettled
	}
	return int(target.Draw.Tally.settledShardCount) == len(target.ListDrawShards())
}

func (s *Set) setDrawTimer(target *Drop, deadline hlc.Timestamp) {
	state := target.Draw
	s.Timers.Remove(state.timer)
	if state.timer, state.dueAt = 0, deadline; deadline != 0 {
		state.timer = s.Timers.Add(flat.Timer{Deadline: deadline, ID: target.ID, Kind: apply.TimerDraw})
	}
}

func (s *Set) fireDrawTimer(id uint64) {
	target := s.byID[id]
	switch s.markDirty(target); target.Draw.stage {
	case stageOpen:
		s.updateEntryWindow(target)
		s.scheduleClose(target)
	case stageSettling:
		s.settleEntries(target)
	default:
		s.pruneEntries(target)
	}
}

// updateDraw applies the change from previous. updateEntryWindow has run under previous, unless isNew.
func (s *Set) updateDraw(target *Drop, previous *Definition, isNew bool) {
	state := target.Draw
	if isNew {
		state.number, state.updatedAt, state.outageDuration = s.allocateDrawNumber(), s.Clock.Now, s.listings.GetOutageDuration()
	}
	if state.IsOpen() && (isNew || target.Terms.OpensAt != previous.Terms.OpensAt) {
		state.ClosesAt = apply.AddMilliseconds(s.getLocalOpening(target, previous), target.Options.EntryDurationMilliseconds)
	}
	if target.Phase == PhaseCancelled {
		if state.IsOpen() {
			s.closeEntries(target, s.beginSettlement)
		}
		if s.Shard == topology.GetObjectCreator(target.ID) && !state.Tally.hasOutcome {
			s.sendOutcome(target, false)
		}
	}
	s.updateEntryWindow(target)
	s.scheduleClose(target)
}

// updateEntryWindow adds back the time for which a pause or the trading switch has
// blocked entries, and closes them if they are due.
func (s *Set) updateEntryWindow(target *Drop) {
	state, now, outageDuration := target.Draw, s.Clock.Now, s.listings.GetOutageDuration()
	if !state.IsOpen() {
		return
	}
	blocked := outageDuration - state.outageDuration
	if target.Phase == PhasePaused {
		blocked = now - state.updatedAt
	}
	state.ClosesAt += max(0, min(blocked, now-target.Terms.OpensAt))
	state.updatedAt, state.outageDuration = now, outageDuration
	if s.markDirty(target); target.Phase == PhaseClosed {
		state.ClosesAt = min(state.ClosesAt, now)
	}
	if now >= state.ClosesAt {
		s.closeEntries(target, s.sendReport)
	}
}

// closeEntries ends stageOpen with proceed, unless the shard takes no part in the draw.
func (s *Set) closeEntries(target *Drop, proceed func(*Drop)) {
	if s.setDrawTimer(target, 0); slices.Contains(target.ListDrawShards(), s.Shard) {
		proceed(target)
	} else {
		target.Draw.stage = stagePruned
	}
}

// scheduleClose also wakes the draw at its opening, so that no earlier outage is added back.
func (s *Set) scheduleClose(target *Drop) {
	switch state := target.Draw; {
	case !state.IsOpen():
	case s.Clock.Now < target.Terms.OpensAt:
		s.setDrawTimer(target, target.Terms.OpensAt)
	default:
		s.setDrawTimer(target, max(state.ClosesAt, s.Clock.Now.Add(minBlockedInterval)))
	}
}

func appendPlayers(buffer []byte, tickets []ticket) []byte {
	buffer = records.AppendIntegers(buffer, uint64(len(tickets)))
	for _, current := range tickets {
		buffer = command.AppendPlayer(buffer, current.player)
	}
	return buffer
}

// readTickets appends to tickets those of the players that appendPlayers wrote.
func (s *Set) readTickets(target *Drop, decoder *wire.Decoder, tickets []ticket) []ticket {
	for range decoder.ReadCount() {
		player := command.ReadPlayer(decoder)
		if int(player.Region) >= len(s.Layout) {
			decoder.Fail()
			break
		}
		tickets = append(tickets, s.computeTicket(target, player))
	}
	return tickets
}

func (s *Set) sendReport(target *Drop) {
	state := target.Draw
	s.Messages.SendNotice(topology.GetObjectCreator(target.ID), &message.Notice{
		Kind: message.KindDrawReport, Target: target.ID, Arguments: message.Arguments{Unsigned: uint64(state.EntryCount)}, Payload: appendPlayers(nil, state.lowest),
	})
	state.stage, state.lowest = stageReported, nil
}

func (s *Set) applyDrawReport(notice *message.Notice) error {
	target, decoder := s.byID[notice.Target], wire.NewDecoder(notice.Payload)
	tally := &target.Draw.Tally
	if tally.hasOutcome {
		return nil
	}
	tally.lowest = s.readTickets(target, &decoder, tally.lowest)
	slices.SortFunc(tally.lowest, compareTickets)
	tally.lowest = tally.lowest[:min(len(tally.lowest), int(target.Terms.StockCount))]
	tally.EntryCount += notice.Arguments.Unsigned
	tally.reportCounts[notice.Source.Region()]++
	if s.markDirty(target); len(target.ListAwaitedRegions()) == 0 {
		s.sendOutcome(target, true)
	}
	return decoder.Err()
}

// sendOutcome is the one decision of a draw. Unless isDecided, it is cancelled and has no winner.
func (s *Set) sendOutcome(target *Drop, isDecided bool) {
	tally, winners := &target.Draw.Tally, map[topology.ShardID]map[uint64]uint64{}
	if isDecided {
		for rank, winner := range tally.lowest {
			shard := s.Shards.GetPlayerShard(winner.player)
			if winners[shard] == nil {
				winners[shard] = map[uint64]uint64{}
			}
			winners[shard][winner.player.Account] = target.FirstSerial + uint64(rank)
		}
		tally.WinnerCount = uint32(len(tally.lowest))
	}
	tally.hasOutcome, tally.lowest = true, nil
	for _, shard := range target.ListDrawShards() {
		// The definition makes a shard that has not reported learn of the cancellation first.
		payload := appendSerials(wire.AppendBool(target.append(nil), isDecided), winners[shard])
		s.Messages.SendNotice(shard, &message.Notice{Kind: message.KindDrawOutcome, Target: target.ID, Payload: payload})
	}
}

func (s *Set) applyDrawOutcome(notice *message.Notice) error {
	decoder := wire.NewDecoder(notice.Payload)
	definition, isDecided, serials := readDefinition(&decoder, s.Layout), decoder.ReadBool(), readSerials(&decoder)
	if decoder.Err() != nil {
		return decoder.Err()
	}
	if target := s.learnDrop(definition); target.Draw.stage == stageReported {
		target.Draw.IsDecided, target.Draw.serials = isDecided, serials
		s.beginSettlement(target)
	}
	return nil
}

func (s *Set) applyDrawSettled(notice *message.Notice) error {
	target := s.byID[notice.Target]
	target.Draw.Tally.settledShardCount++
	s.markDirty(target)
	return nil
}

func appendSerials(buffer []byte, serials map[uint64]uint64) []byte {
	buffer = records.AppendIntegers(buffer, uint64(len(serials)))
	for _, account := range slices.Sorted(maps.Keys(serials)) {
		buffer = records.AppendIntegers(buffer, account, serials[account])
	}
	return buffer
}

func readSerials(decoder *wire.Decoder) map[uint64]uint64 {
	serials := map[uint64]uint64{}
	for range decoder.ReadCount() {
		account := decoder.ReadUvarint()
		serials[account] = decoder.ReadUvarint()
	}
	return serials
}

func (d *Draw) listStoredFields() (counts []*uint32, times []*hlc.Timestamp) {
	counts = []*uint32{&d.number, &d.EntryCount, &d.settledCount, &d.Tally.WinnerCount, &d.Tally.settledShardCount}
	for region := range d.Tally.reportCounts {
		counts = append(counts, &d.Tally.reportCounts[region])
	}
	return counts, []*hlc.Timestamp{&d.ClosesAt, &d.updatedAt, &d.outageDuration, &d.settledFrom, &d.dueAt}
}

func (d *Draw) append(buffer []byte) []byte {
	counts, times := d.listStoredFields()
	for _, count := range counts {
		buffer = records.AppendIntegers(buffer, uint64(*count))
	}
	for _, timestamp := range times {
		buffer = records.AppendIntegers(buffer, uint64(*timestamp))
	}
	buffer = wire.AppendBool(wire.AppendBool(records.AppendIntegers(buffer, uint64(d.stage), d.Tally.EntryCount), d.IsDecided), d.Tally.hasOutcome)
	return appendPlayers(appendSerials(buffer, d.serials), d.Tally.lowest)
}

func (s *Set) loadDraw(target *Drop, decoder *wire.Decoder) {
	state := target.Draw
	counts, times := state.listStoredFields()
	for _, count := range counts {
		records.ReadInteger(decoder, count)
	}
	for _, timestamp := range times {
		records.ReadInteger(decoder, timestamp)
	}
	records.ReadInteger(decoder, &state.stage)
	state.Tally.EntryCount, state.IsDecided, state.Tally.hasOutcome = decoder.ReadUvarint(), decoder.ReadBool(), decoder.ReadBool()
	state.serials, state.Tally.lowest = readSerials(decoder), s.readTickets(target, decoder, nil)
	s.setDrawTimer(target, state.dueAt)
}
