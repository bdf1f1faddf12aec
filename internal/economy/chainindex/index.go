// Package chainindex keeps a second copy of a shard's ledger, grouped by player.
//
// In the ledger, a player's last 100 entries lie in up to 100 pages. Here they lie in a few
// runs: immutable copies of aligned ranges of sequence numbers, which are merged as they age.
//
// The index is a cache. It is not replicated and does not survive a restart. An entry is found by its sequence
// number and never changes, and one that is missing is read from the ledger, so no result depends on the index.
// It grows only as far as reads miss it, so a follower has none. journal/ledger.md compares the alternatives.
package chainindex

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/economy/ledger"
)

const (
	// Each page that a read takes from a range without a run pays for indexing this many entries. A stored page
	// costs as much as indexing 40, so old ranges take about the CPU time of the reads that miss them. A page
	// in memory is recent, and will be read many times.
	creditPerStoredPage, creditPerRecentPage = 64, 256
	// The first stored pages of a read pay nothing. An import leaves each player's entries in a few pages, which an index would not improve.
	freeStoredPageCount = 8
	// An entry at less than minPageDistance from the one before is presumed to be in the same page.
	minPageDistance = 32
	maxCredit       = 1 << 19
)

// defaultLevelBits has the logarithm of the length of each level's ranges. High levels merge
// fewer runs, because each of them has about the same size: maxPlayerEntryCount entries per player.
var defaultLevelBits = []uint{13, 17, 21, 24, 26, 28, 30, 32, 34}

// Index is the index of one replica's ledger. It is safe for concurrent use.
type Index struct {
	scratch   Scratch
	levelBits []uint

	// credit is the number of entries that reads have paid for.
	credit atomic.Int64
	// mayMerge is false once a step has found nothing to merge.
	mayMerge atomic.Bool
	// isDamaged says that a read of a run has failed.
	isDamaged atomic.Bool
	// floor is the end of the newest run that was dropped for lack of space. Nothing below it is indexed again.
	floor atomic.Uint64

	// runsMutex is held for reading while a run is read, so that its extents are not reused.
	runsMutex sync.RWMutex
	// runs are disjoint and in ascending order. Changing them requires both mutexes.
	runs []*run

	stepMutex sync.Mutex
	// merges has the running merge into each level, or nil.
	merges []*merge
	// builder has over 1 MiB of buffers, which a sync.Pool would drop at most collections.
	builder builder
}

// New returns an empty index. Without a scratch, it has only the newest entries, in memory.
func New(scratch Scratch) *Index { return newIndex(scratch, defaultLevelBits) }

func newIndex(scratch Scratch, levelBits []uint) *Index {
	return &Index{scratch: scratch, levelBits: levelBits, merges: make([]*merge, len(levelBits))}
}

// getBaseLength returns the length of a range of level 0.
func (x *Index) getBaseLength() uint64 { return 1 << x.levelBits[0] }

// alignDown returns the start of the range of level 0 that has sequence.
func (x *Index) alignDown(sequence uint64) uint64 { return sequence &^ (x.getBaseLength() - 1) }

// walker has the buffers of one WalkChain.
type walker struct {
	decoder ledger.Decoder
	bucket  []byte
	entries []ledger.Entry

	visit func(*ledger.Entry) bool
	// sequence is that of the next entry to visit, or zero at the end.
	sequence, firstRetained uint64
}

var walkerPool = sync.Pool{New: func() any { return new(walker) }}

// WalkChain is ledger.View.WalkChain, for a view of the index's ledger.
func (x *Index) WalkChain(view *ledger.View, reader kv.Reader, account, sequence uint64, visit func(*ledger.Entry) bool) error {
	w := walkerPool.Get().(*walker)
	defer walkerPool.Put(w)
	w.visit, w.sequence, w.firstRetained = visit, sequence, view.FirstSequence
	hash, storedPageCount := hashAccount(account), 0
	for w.sequence != 0 {
		pieces, rangeStart, isIndexed := x.readPlayerPieces(w, hash)
		if w.visitPieces(pieces, hash); w.sequence < rangeStart {
			continue
		}
		// The rest of the range is not indexed, or is older than the entries that its run keeps.
		var credit int64
		firstIndexable, endIndexable := x.floor.Load(), x.alignDown(view.NextSequence)
		err := view.WalkChain(reader, account, w.sequence, func(entry *ledger.Entry) bool {
			if !isIndexed && entry.Sequence >= firstIndexable && entry.Sequence < endIndexable && entry.Sequence-entry.Previous >= minPageDistance {
				if view.IsInMemory(entry.Sequence) {
					credit += creditPerRecentPage
				} else if storedPageCount++; storedPageCount > freeStoredPageCount {
					credit += creditPerStoredPage
				}
			}
			w.visitEntry(entry)
			return w.sequence != 0 && w.sequence >= rangeStart
		})
		if credit > 0 && x.credit.Load() < maxCredit {
			x.credit.Add(credit)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// readPlayerPieces returns the bucket of hash in the run that has w.sequence, and the start
// of that run. Without such a run, rangeStart is the end of the preceding one.
func (x *Index) readPlayerPieces(w *walker, hash uint32) (pieces []byte, rangeStart uint64, isIndexed bool) {
	x.runsMutex.RLock()
	defer x.runsMutex.RUnlock()
	index := x.findRun(w.sequence)
	if index == len(x.runs) || x.runs[index].first > w.sequence {
		if index > 0 {
			rangeStart = x.runs[index-1].end
		}
		return nil, rangeStart, false
	}
	pieces, err := x.runs[index].readBucket(hash, &w.bucket)
	if err != nil {
		x.isDamaged.Store(true)
	}
	return pieces, x.runs[index].first, true
}

// findRun returns the index of the first run that ends after sequence.
func (x *Index) findRun(sequence uint64) int {
	index, _ := slices.BinarySearchFunc(x.runs, sequence, func(candidate *run, sequence uint64) int { return cmp.Compare(candidate.end-1, sequence) })
	return index
}

// visitPieces follows the chain for as long as the pieces of hash have its retained entries.
func (w *walker) visitPieces(pieces []byte, hash uint32) {
	for len(pieces) > 0 && w.sequence >= w.firstRetained {
		var current piece
		if current, pieces = splitPiece(pieces); current.getHash() > hash {
			return
		}
		if current.getHash() < hash || ledger.GetFirstSequence(current.getSelection()) > w.sequence {
			continue
		}
		var err error
		if w.entries, err = w.decoder.AppendSelection(w.entries[:0], current.getSelection()); err != nil {
			return
		}
		for index := len(w.entries) - 1; index >= 0 && w.sequence >= w.firstRetained; index-- {
			if entry := &w.entries[index]; entry.Sequence == w.sequence {
				w.visitEntry(entry)
			}
		}
	}
}

func (w *walker) visitEntry(entry *ledger.Entry) {
	if w.sequence = entry.Previous; !w.visit(entry) {
		w.sequence = 0
	}
}
