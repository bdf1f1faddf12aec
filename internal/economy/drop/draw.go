package drop

import (
	"bytes"
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/draw"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/flat"
	"github.com/sulvane/sunreach/internal/economy/opentime"
)

// minBlockedInterval is the least time between the checks of a draw whose entries are blocked.
const minBlockedInterval = 100 * time.Millisecond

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
// A sealed draw has one more step before the reports; see secrets.go.
type Draw struct {
	// number identifies the draw on this shard, in the keys of its entries.
	number uint32
	stage  stage
	// ClosesAt is when this shard closed its entries.
	ClosesAt hlc.Timestamp
	supersededWindow
	// deadline is the reading of the drop's stopwatch at which the entries close.
	deadline opentime.Time
	// awaitsEntropy says that every shard has closed its entries, and the creator has yet to send the seed.
	awaitsEntropy bool
	// seedInputs has the secret and the entropy of seed. It is empty if the secret is the seed, as before format.Version4.
	seedInputs []byte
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

// IsOpen reports whether this shard has yet to close its entries.
func (d *Draw) IsOpen() bool { return d.stage == stageOpen }

func (d *Drop) isSettling() bool { return d.Draw != nil && d.Draw.stage == stageSettling }

func (d *Definition) isSealed() bool { return d.round != 0 }

// GetSeed returns the hash of a draw's seed, and the seed itself once the winners are decided.
func (d *Drop) GetSeed() (hash, seed []byte) {
	digest := d.seed
	if !d.isSealed() {
		digest = draw.HashSecret(d.seed[:])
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

// countDrawShards returns the number of the ListDrawShards in region, which the drop's layout has.
func (d *Drop) countDrawShards(region topology.RegionID) int {
	switch {
	case d.Options.IncludesRegion(region):
		return d.layout[region].ShardCount
	case region == topology.GetObjectRegion(d.ID):
		return 1
	}
	return 0
}

// ListAwaitedRegions returns, on the creator's shard, the regions whose reports the draw waits for.
func (d *Drop) ListAwaitedRegions() (regions []topology.RegionID) {
	for region := range topology.RegionID(len(d.layout)) {
		if int(d.Draw.Tally.reportCounts[region]) < d.countDrawShards(region) {
			regions = append(regions, region)
		}
	}
	return regions
}

// resetTally discards the closes and tickets of the previous round.
func (d *Draw) resetTally() {
	d.Tally.reportCounts, d.Tally.roundEntryCount, d.Tally.lowest, d.lowest = [topology.MaxRegionCount]uint32{}, 0, nil, nil
}

// GetSeedInputs returns the secret and the entropy of a draw whose seed has been sent. No read may show them before Draw.IsDecided.
func (d *Drop) GetSeedInputs() (secret, entropy []byte) {
	inputs := bytes.Clone(d.Draw.seedInputs)
	return inputs[:len(inputs)/2], inputs[len(inputs)/2:]
}
