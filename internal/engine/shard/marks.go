package shard

import (
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/outbox"
)

// Receipts show a loss only to a shard that has had a message since. So while a cell
// changes, each of its shards sends marks, messages without effect, to its witnesses.
// An idle shard does too, or it would pass on what it gets from a forked shard of its cell.

// markInterval is the least time between two marks to one witness.
const markInterval = time.Second

// listWitnesses returns one shard of each other region, and one of the next cell of shard's own region.
func listWitnesses(world *topology.World, shard topology.ShardID) (witnesses []topology.ShardID) {
	for index, region := range world.Regions {
		if id := topology.RegionID(index); id != shard.Region() {
			witnesses = append(witnesses, topology.NewShardID(id, shard.Index()%region.ShardCount))
		}
	}
	ownIndex := slices.IndexFunc(world.Cells, func(cell topology.Cell) bool { return slices.Contains(cell.Shards, shard) })
	for offset := 1; offset < len(world.Cells); offset++ {
		if cell := &world.Cells[(ownIndex+offset)%len(world.Cells)]; cell.Region == shard.Region() && len(cell.Shards) > 0 {
			return append(witnesses, cell.Shards[shard.Index()%len(cell.Shards)])
		}
	}
	return witnesses
}

// recordChange follows each entry. A mark alone is no change, so an idle world sends none.
func (r *replica) recordChange(previousLedgerSequence uint64) {
	if _, ledgerSequence := r.Ledger().GetRange(); ledgerSequence != previousLedgerSequence || len(r.output.Results) > 0 {
		r.changedAt.Store(int64(r.output.Timestamp))
	}
}

// logMarks adds a mark for each witness that has had none since the cell's last change. A channel
// with unacknowledged messages gets none, which bounds the marks that wait for a heal.
func (l *leader) logMarks(builder *economy.EntryBuilder) {
	engine := l.engine
	if engine.now < l.nextMarkAt {
		return
	}
	var changedAt hlc.Timestamp
	for _, replica := range engine.replicas {
		changedAt = max(changedAt, hlc.Timestamp(replica.changedAt.Load()))
	}
	if changedAt <= l.markedChangeAt {
		return
	}
	l.nextMarkAt = engine.now + markInterval
	isComplete := true
	for _, witness := range listWitnesses(engine.world, l.replica.shard) {
		switch acknowledged, last := l.replica.Outbox().GetRange(witness, outbox.LaneMarket); {
		case l.markedChanges[witness] >= changedAt:
		case acknowledged < last || engine.unreachable.Contains(witness.Region()):
			isComplete = false
		default:
			builder.AddMark(witness)
			l.markedChanges[witness] = changedAt
		}
	}
	if isComplete {
		l.markedChangeAt = changedAt
	}
}
