package history

import (
	"context"
	"math"
	"sync"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/panics"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/service/scheduler"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

const (
	// startTimeFlag marks a position that is a timestamp instead of a sequence
	// number, because the shard has not answered since the stream first opened.
	startTimeFlag = 1 << 63
	// unknownMarkEnd is such a shard's element of cursor.markEnds.
	unknownMarkEnd = math.MaxUint64
	// initialSearchDistance is how far from the ledger's end findSequence reads first, in entries.
	initialSearchDistance = 2048
)

// Index is the search index of the node's region. It is safe for concurrent use.
type Index interface {
	// GetWatermarks returns, for each of shards, a timestamp that its log has reached. It omits a shard that it knows nothing of.
	GetWatermarks(ctx context.Context, shards []topology.ShardID) map[topology.ShardID]hlc.Timestamp
}

// startShards gives a position to each selected shard that has none: the end of its ledger.
//
// A silent shard starts at its watermark instead. That is a timestamp of the shard's own log, which
// no later entry is below, so nothing is skipped whatever any clock says. The entries from there to the
// shard's first answer cannot be ordered against the opening, and are marked.
func (s *stream) startShards(ctx context.Context, index Index) error {
	var shards []topology.ShardID
	requests := map[topology.ShardID]*sunreachv1.ReadShardLedgerRequest{}
	for shard, accounts := range s.accounts {
		if s.positions[shard] == 0 && len(s.playerStarts[shard]) < len(accounts) {
			shards, requests[shard] = append(shards, shard), &sunreachv1.ReadShardLedgerRequest{FirstSequence: math.MaxUint64}
		}
	}
	if len(shards) == 0 {
		return nil
	}
	release := scheduler.WaitForAdmission(ctx, scheduler.ClassRead, uint32(len(shards)))
	if release == nil {
		return protocol.NewErrorf(command.CodeOverloaded, "the node is over capacity")
	}
	defer release(0)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// The watermarks are as of the opening, not as of the reads' timeout.
	watermarkResult := make(chan map[topology.ShardID]hlc.Timestamp, 1)
	panics.Go(func() {
		defer close(watermarkResult) // After a panic, no shard has a watermark.
		watermarkResult <- index.GetWatermarks(ctx, shards)
	})
	getWatermarks := sync.OnceValue(func() map[topology.ShardID]hlc.Timestamp { return <-watermarkResult })
	for shard, end := range s.reader.readShards(ctx, requests) {
		if end.err == nil {
			s.positions[shard] = end.GetNextSequence()
		} else if watermark := getWatermarks()[shard]; watermark > 0 {
			s.positions[shard], s.markEnds[shard] = startTimeFlag|uint64(watermark), unknownMarkEnd
		} else {
			return protocol.NewErrorf(command.CodeUnavailable,
				"shard %s does not answer, and the region's index has not loaded it, so its players need a cursor or after_versions", s.world.Regions.FormatShard(shard))
		}
	}
	return nil
}

// shardStart is a shard's position and its element of cursor.markEnds.
type shardStart struct{ position, markEnd uint64 }

// needsAnswer reports whether the position is not a sequence number yet.
func (s shardStart) needsAnswer() bool { return s.position == 0 || s.position&startTimeFlag != 0 }

// resolveStart replaces a start for which needsAnswer holds. A position of zero becomes the ledger's end.
func (r *shardReader) resolveStart(ctx context.Context, shard topology.ShardID, start shardStart) (shardStart, error) {
	answer := r.pollPages(ctx, shard, math.MaxUint64)
	if answer.err != nil || start.position == 0 {
		return shardStart{position: answer.GetNextSequence()}, answer.err
	}
	timestamp, markEnd := hlc.Timestamp(start.position&^startTimeFlag), answer.GetNextSequence()
	if start.markEnd == 0 {
		timestamp, answer = r.convertVersion3StartTime(ctx, shard, timestamp)
	}
	sequence, err := r.findSequence(ctx, shard, timestamp, answer)
	return shardStart{sequence, markEnd}, err
}

// findSequence returns the sequence number of the shard's first entry from start on,
// which is a pruned one if it may have been pruned. last is a recent answer of the shard.
func (r *shardReader) findSequence(ctx context.Context, shard topology.ShardID, start hlc.Timestamp, last *chunk) (uint64, error) {
	// The entries before low are older than start or pruned, and those from high on are not older.
	low, high := last.GetFirstRetained(), last.GetNextSequence()
	for distance := uint64(initialSearchDistance); last.err == nil && low < high; distance = min(4*distance, high) {
		probe := high - min(distance, (high-low+1)/2)
		if last = r.readScheduledPages(ctx, shard, probe); last.err != nil {
			break
		}
		low = max(low, last.GetFirstRetained())
		err := last.visitEntries(shard, 0, func(entry *ledger.Entry) {
			if entry.Timestamp < start {
				low = max(low, entry.Sequence+1)
			} else {
				high = min(high, entry.Sequence)
			}
		})
		if err != nil {
			return 0, err
		}
		if low <= probe { // A restore leaves a gap in the sequence numbers, and probe may be in it.
			high = min(high, probe)
		}
	}
	prunedAt := hlc.Timestamp(last.GetPrunedTimestamp())
	if low > 1 && low <= last.GetFirstRetained() && (prunedAt == 0 || prunedAt >= start) {
		return low - 1, last.err
	}
	return last.skipGaps(low), last.err
}

// startIsolatedShard is startShard, whose panic ends the stream.
func (s *stream) startIsolatedShard(ctx context.Context, shard topology.ShardID, start shardStart, playerStarts map[uint64]playerStart) {
	if panics.Catch(func() { s.startShard(ctx, shard, start, playerStarts) }) != nil {
		s.sendUpdate(ctx, update{apply: func() error { return errPanic }})
	}
}
