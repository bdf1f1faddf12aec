package drop

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/draw"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/apply"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/flat"
	"github.com/sulvane/sunreach/internal/economy/market"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/records"
)

// minBlockedInterval is the least time between the checks of a draw whose entries are blocked.
const minBlockedInterval = 100 * time.Millisecond

// maxBroadcastDelay is the age from which a definition's first arrival moves the shard's entry window.
const maxBroadcastDelay = 5 * time.Second

// stage is how far one shard has got with a draw. The values are part of the stored format.
type stage uint8

const (
	stageOpen stage = iota
	// stageReported has closed the entries. Only the creator ends it, with the outcome or another round.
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
// A sealed draw has one more step before the reports; see rounds.go.
type Draw struct {
	// number identifies the draw on this shard, in the keys of its entries.
	number uint32
	stage  stage
	// ClosesAt includes the time for which entries were blocked until updatedAt,
	// when trading had been off for outageDuration in all.
	ClosesAt, updatedAt, outageDuration hlc.Timestamp
	// closedBlockedDuration is the blocked time that a reopening of a sealed draw would add to ClosesAt.
	closedBlockedDuration hlc.Timestamp
	// seed is that of a sealed draw, once the creator has sent it.
	seed    command.DrawSeed
	hasSeed bool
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
	// Tally is the creator's. From format.Version3, the outcome gives the other shards its EntryCount and WinnerCount.
	Tally Tally
}

// Tally is what a draw's creator has heard from the shards.
type Tally struct {
	// reportCounts is indexed by region.
	reportCounts [topology.MaxRegionCount]uint32
	EntryCount   uint64
	// roundEntryCount has the entries of the shards that have closed in a sealed draw's current round.
	roundEntryCount   uint64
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
	return ticket{draw.ComputeTicket(target.getTicketSeed(), s.Layout.FormatPlayer(player)), player}
}

func (d *Drop) getTicketSeed() []byte {
	if d.isSealed() {
		return d.Draw.seed[:]
	}
	return d.seed[:]
}

// GetSeed returns the hash of a draw's seed, and the seed itself once the winners are decided.
func (d *Drop) GetSeed() (hash, seed []byte) {
	digest := d.seed
	if !d.isSealed() {
		digest = draw.HashSeed(d.seed[:])
	}
	if d.Draw.IsDecided {
		seed = bytes.Clone(d.getTicketSeed())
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
	case stageReported:
		s.sendSeed(target)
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
	if target.round != previous.round {
		s.reopenEntries(target)
	}
	if state.IsOpen() && (isNew || target.Terms.OpensAt != previous.Terms.OpensAt) {
		closesAt := s.computeDeadline(target, previous, target.Options.EntryDurationMilliseconds, s.Clock.Now)
		if s.Version >= format.Version3 && s.Clock.Now >= previous.Terms.OpensAt { // A late reschedule does not shorten a window that has opened here.
			closesAt = max(closesAt, state.ClosesAt)
		}
		state.ClosesAt = closesAt
	}
	if isNew && s.Version >= format.Version3 && s.Clock.Now >= min(state.ClosesAt, target.Terms.OpensAt.Add(maxBroadcastDelay)) {
		s.restartEntryWindow(target)
	}
}

// restartEntryWindow leaves the whole duration to the shard's players, who could not enter so far.
func (s *Set) restartEntryWindow(target *Drop) {
	state := target.Draw
	state.ClosesAt = max(state.ClosesAt, apply.AddMilliseconds(s.Clock.Now, target.Options.EntryDurationMilliseconds))
	target.blocked.counted = market.Periods{}.Add(market.Period{Start: target.Terms.OpensAt, End: s.Clock.Now})
}

// advanceDraw follows updateDraw.
func (s *Set) advanceDraw(target *Drop) {
	state := target.Draw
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
	if !state.IsOpen() && !s.mayReopen(target) {
		return
	}
	state.addBlockedTime(s.getUncountedBlockedTime(target))
	state.updatedAt, state.outageDuration = now, outageDuration
	if s.markDirty(target); !state.IsOpen() {
		return
	}
	if s.IsAnnouncementOverdue(target) {
		s.restartEntryWindow(target)
	}
	if target.Phase == PhaseClosed {
		state.ClosesAt = min(state.ClosesAt, now)
	}
	switch {
	case now < state.ClosesAt, target.Phase < PhaseClosed && now < state.ClosesAt+s.getPendingBlockedDuration(target):
	case target.isSealed():
		s.closeEntries(target, s.sendClose)
	default:
		s.closeEntries(target, s.sendReport)
	}
}

// mayReopen reports whether the shard has closed its entries, and may still get another round.
func (s *Set) mayReopen(target *Drop) bool {
	return s.Version >= format.Version3 && target.Draw.stage == stageReported && !target.Draw.hasSeed
}

// getUncountedBlockedTime returns the time for which entries have been blocked since updateEntryWindow last ran.
func (s *Set) getUncountedBlockedTime(target *Drop) hlc.Timestamp {
	blocked := s.listings.GetOutageDuration() - target.Draw.outageDuration
	if target.Phase == PhasePaused {
		blocked = s.Clock.Now - target.Draw.updatedAt
	}
	return max(0, min(blocked, s.Clock.Now-target.Terms.OpensAt))
}

func (d *Draw) addBlockedTime(blocked hlc.Timestamp) {
	if d.IsOpen() {
		d.ClosesAt += blocked
	} else if d.stage == stageReported {
		d.closedBlockedDuration += blocked
	}
}

// countDrawChange increases the version that reads of target show, so that watches return. Only
// the creator counts, because another shard's view must not have a higher version than the creator's.
func (s *Set) countDrawChange(target *Drop) {
	if s.Version >= format.Version3 && s.Shard == topology.GetObjectCreator(target.ID) {
		target.PhaseChangeCount++
		s.markDirty(target)
	}
}

// ReportOutageEnd implements market.Drops.
func (s *Set) ReportOutageEnd() {
	for _, target := range s.ListCreated() {
		if target.Draw != nil && target.Draw.IsOpen() && s.Clock.Now > target.Terms.OpensAt {
			s.countDrawChange(target)
		}
	}
}

// GetClosingTime returns when a draw's entries close on this shard, with all the time for which they have been blocked.
func (s *Set) GetClosingTime(target *Drop) hlc.Timestamp {
	if !target.Draw.IsOpen() {
		return target.Draw.ClosesAt
	}
	return target.Draw.ClosesAt + s.getUncountedBlockedTime(target)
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
	// Until a sealed draw's seed is sent, a report is from before the draw was sealed.
	if tally.hasOutcome || s.hasSecretSeed(target) {
		return nil
	}
	tally.lowest = s.readTickets(target, &decoder, tally.lowest)
	slices.SortFunc(tally.lowest, compareTickets)
	tally.lowest = tally.lowest[:min(len(tally.lowest), int(target.Terms.StockCount))]
	if !target.isSealed() {
		tally.EntryCount += notice.Arguments.Unsigned
	}
	tally.reportCounts[notice.Source.Region()]++
	s.countDrawChange(target)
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
	if secret := s.secretSeeds.Find(target.ID); secret != nil {
		s.secretSeeds.Remove(secret)
	}
	definition, totals := target.Definition, message.Arguments{}
	if s.Version >= format.Version3 && isDecided {
		// A shard that closed the draw may not have known that another had announced it.
		if definition.wasAnnounced = definition.wasAnnounced || tally.EntryCount > 0; definition.wasAnnounced && definition.announcementVersion > 0 {
			definition.announcementVersion++
			s.sendDefinition(&definition) // The regions that take no part get no outcome.
		}
		totals = message.Arguments{Unsigned: tally.EntryCount, Signed: int64(tally.WinnerCount)}
	}
	for _, shard := range target.ListDrawShards() {
		// The definition makes a shard that has not reported learn of the cancellation first.
		payload := appendSerials(wire.AppendBool(definition.append(nil), isDecided), winners[shard])
		s.Messages.SendNotice(shard, &message.Notice{Kind: message.KindDrawOutcome, Target: target.ID, Arguments: totals, Payload: payload})
	}
}

func (s *Set) applyDrawOutcome(notice *message.Notice) error {
	decoder := wire.NewDecoder(notice.Payload)
	definition, isDecided, serials := readDefinition(&decoder, s.Layout), decoder.ReadBool(), readSerials(&decoder)
	if decoder.Err() != nil {
		return decoder.Err()
	}
	if target := s.learnDrop(definition); target.Draw.stage == stageReported {
		if totals := notice.Arguments; totals.Unsigned != 0 {
			target.Draw.Tally.EntryCount, target.Draw.Tally.WinnerCount = totals.Unsigned, uint32(totals.Signed)
		}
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

// finishLoadingDraw reads the optional fields. The seed of a sealed draw follows the players whose tickets depend on it.
func (s *Set) finishLoadingDraw(target *Drop, decoder *wire.Decoder) {
	state := target.Draw
	state.Tally.roundEntryCount = decoder.ReadOptional(tagRoundEntryCount)
	if state.hasSeed = decoder.SkipTag(tagSeed); state.hasSeed {
		copy(state.seed[:], decoder.ReadFixed(len(state.seed)))
		for index, loaded := range state.Tally.lowest {
			state.Tally.lowest[index] = s.computeTicket(target, loaded.player)
		}
	}
}
