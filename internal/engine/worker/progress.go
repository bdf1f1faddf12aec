package worker

import (
	"sync/atomic"
	"time"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/economy"
)

// drainTimeout is the longest pause within one drain of a backlog. It exceeds the longest
// round trip, for which a backlog channel may wait for its window.
const drainTimeout = 500 * time.Millisecond

// catalogUpdateDuration is how long a catalog update lasts beyond its last entry. It covers
// the rebuild of the largest catalog's search indexes, and the translation of a following update.
const catalogUpdateDuration = 5 * time.Second

// Progress says how far a replica has applied its log. It may be read during a turn.
type Progress struct {
	catalog                        atomic.Pointer[catalog.Catalog]
	timestamp, cellTime, changedAt atomic.Int64
	appliedTerm, servedTerm        atomic.Uint64
	// The timestamps of the first and the last entry of the latest period with backlog messages.
	drainStartedAt, lastDrainEntryAt atomic.Int64
	// catalogUpdateEndsAt is a timestamp, or zero before the first update.
	catalogUpdateEndsAt atomic.Int64
}

// GetCatalog returns the state's catalog.
func (p *Progress) GetCatalog() *catalog.Catalog { return p.catalog.Load() }

// IsUpdatingCatalog reports whether the state has some parts of a catalog update, or has applied one within catalogUpdateDuration.
func (p *Progress) IsUpdatingCatalog() bool { return p.timestamp.Load() < p.catalogUpdateEndsAt.Load() }

// GetTimestamp returns that of the last entry, or zero until one follows the loaded checkpoint.
func (p *Progress) GetTimestamp() hlc.Timestamp { return hlc.Timestamp(p.timestamp.Load()) }

// GetCellTime returns the state's time.
func (p *Progress) GetCellTime() hlc.Timestamp { return hlc.Timestamp(p.cellTime.Load()) }

// GetChangeTimestamp returns that of the last entry with a command or a ledger entry.
func (p *Progress) GetChangeTimestamp() hlc.Timestamp { return hlc.Timestamp(p.changedAt.Load()) }

// GetAppliedTerm returns the term of the last entry.
func (p *Progress) GetAppliedTerm() uint64 { return p.appliedTerm.Load() }

// GetServedTerm returns the term of the last entry that a sequencer has proposed, which leaves out Raft's own.
func (p *Progress) GetServedTerm() uint64 { return p.servedTerm.Load() }

func (p *Progress) recordState(state *economy.State) {
	p.catalog.Store(state.GetCatalog())
	p.cellTime.Store(int64(state.GetClock().Now))
}

func (p *Progress) recordEntry(state *economy.State, term uint64, output *economy.Output, previousLedgerSequence uint64) {
	if _, ledgerSequence := state.Ledger().GetRange(); ledgerSequence != previousLedgerSequence || len(output.Results) > 0 {
		p.changedAt.Store(int64(output.Timestamp))
	}
	// p still has the catalog of the previous entry.
	if state.GetView().Settings.GetStartedCatalogRevision() != p.GetCatalog().GetRevision() {
		p.catalogUpdateEndsAt.Store(int64(output.Timestamp.Add(catalogUpdateDuration)))
	}
	p.servedTerm.Store(term)
	p.timestamp.Store(int64(output.Timestamp))
	if p.recordState(state); output.HasBacklogMessages {
		p.recordDrainEntry(output.Timestamp)
	}
}

func (p *Progress) recordDrainEntry(timestamp hlc.Timestamp) {
	if !p.isDraining(timestamp) {
		p.drainStartedAt.Store(int64(timestamp))
	}
	p.lastDrainEntryAt.Store(int64(timestamp))
}

func (p *Progress) isDraining(now hlc.Timestamp) bool {
	return now < hlc.Timestamp(p.lastDrainEntryAt.Load()).Add(drainTimeout)
}
