package feed

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
)

const (
	dialTimeout = 3 * time.Second
	redialDelay = 250 * time.Millisecond
	// snapshotLag is the lag from which a shard is presumed to need a snapshot from any source.
	snapshotLag = 5 * time.Second
)

// subscriber receives some shards from one source, and redials until stopped.
type subscriber struct {
	service *service
	source  topology.NodeID
	shards  []topology.ShardID
	stop    context.CancelFunc
	// updateCounts is indexed by shard index.
	updateCounts []atomic.Int64
	batchCount   atomic.Int64
	// loadingCount counts the signs that snapshots are on their way, one at a time.
	loadingCount atomic.Int64
	// impairedCount counts the batches in which the source said that it is impaired.
	impairedCount atomic.Int64
	pacer         partPacer
}

func (s *service) startSubscriber(ctx context.Context, source topology.NodeID, shards []topology.ShardID) *subscriber {
	ctx, stop := context.WithCancel(ctx)
	region := shards[0].Region()
	started := &subscriber{service: s, source: source, shards: shards, stop: stop, updateCounts: make([]atomic.Int64, s.mirror.GetLayout()[region].ShardCount)}
	s.group.Go(func() {
		for ctx.Err() == nil {
			err := started.receiveUpdates(ctx)
			s.Logger.Debug("feed subscription ended", "source", source, "region", region, "error", err)
			sleep(ctx, redialDelay)
		}
	})
	return started
}

// getProgress returns a value that changes whenever the source advances shard,
// or is busy with snapshots while shard needs one too.
func (s *subscriber) getProgress(shard topology.ShardID) int64 {
	progress := s.updateCounts[shard.Index()].Load()
	if head := hlc.Timestamp(s.service.mirror.getShard(shard).headTimestamp.Load()); s.service.getTime().Sub(head) > snapshotLag {
		progress += s.loadingCount.Load()
	}
	return progress
}

func (s *subscriber) receiveUpdates(ctx context.Context) error {
	dialContext, cancelDial := context.WithTimeout(ctx, dialTimeout)
	stream, err := s.service.Dial(dialContext, s.source)
	cancelDial()
	if err != nil {
		return err
	}
	defer stream.Close()
	defer context.AfterFunc(ctx, func() { _ = stream.Close() })()

	link := newConnection(stream, true)
	if err := s.sendCursors(link); err != nil {
		return err
	}
	return s.readBatches(ctx, link)
}

func (s *subscriber) sendCursors(link *connection) error {
	cursors := make([]Cursor, len(s.shards))
	for index, shard := range s.shards {
		cursors[index] = s.service.mirror.GetCursor(shard)
	}
	link.writeMessage(nil, subscription{s.service.getBatchInterval(s.source), cursors, s.service.partition}.append(nil))
	return link.writer.Flush()
}

func (s *subscriber) readBatches(ctx context.Context, link *connection) error {
	mirror, regionID := s.service.mirror, s.shards[0].Region()
	region := &mirror.regions[regionID]
	var snapshot snapshotParts
	for hasUnflushedUpdates := false; ; {
		message, err := link.readMessage()
		if err != nil {
			return err
		}
		if len(message) == 0 {
			if s.batchCount.Add(1); hasUnflushedUpdates {
				region.flush()
			}
			hasUnflushedUpdates = false
			continue
		}
		update, err := decodeUpdate(message)
		if err != nil {
			return err
		}
		if update.Shard.Region() != regionID || !mirror.GetLayout().HasShard(update.Shard) {
			return fmt.Errorf("feed update has shard=%v, expected one of region=%d", update.Shard, regionID)
		}
		switch update.Kind {
		case kindLoading:
			s.recordLoading(update.Timestamp)
			continue
		case kindImpaired:
			s.impairedCount.Add(1)
			continue
		case kindSnapshotPart:
			s.paceReceivedPart(ctx, len(update.Data))
			if snapshot.addPart(update); update.supersedes(mirror.GetCursor(update.Shard).Position) {
				s.recordLoading(s.service.getTime())
			} else if err := s.sendCursors(link); err != nil {
				return err
			}
			continue
		case kindSnapshotEnd:
			snapshot.addPart(update)
			s.recordLoading(s.service.getTime())
			update, snapshot = snapshot.joinParts(), snapshotParts{}
		case KindSnapshot:
			update.Data = slices.Clone(update.Data)
		default:
		}
		if err := mirror.Receive(update); err != nil {
			return err
		}
		if hasUnflushedUpdates = true; update.Kind != KindSummary {
			s.updateCounts[update.Shard.Index()].Add(1)
		}
	}
}

func (s *subscriber) recordLoading(timestamp hlc.Timestamp) {
	s.loadingCount.Add(1)
	loadingAt := &s.service.mirror.regions[s.shards[0].Region()].loadingAt
	loadingAt.Store(min(max(loadingAt.Load(), int64(timestamp)), int64(s.service.getTime())))
}

// snapshotParts is a snapshot that is being received. A growing slice would allocate
// five times its size, and copy tens of megabytes without a preemption point.
type snapshotParts struct {
	shard    topology.ShardID
	position Position
	parts    [][]byte
}

// addPart restarts the snapshot if part belongs to another one. A source
// never resumes a snapshot that it has abandoned.
func (s *snapshotParts) addPart(part Update) {
	if s.shard != part.Shard || s.position.Index != part.Index {
		*s = snapshotParts{shard: part.Shard, position: part.Position}
	}
	s.parts = append(s.parts, slices.Clone(part.Data))
}

func (s *snapshotParts) joinParts() Update {
	return Update{Kind: KindSnapshot, Shard: s.shard, Position: s.position, Data: slices.Concat(s.parts...)}
}
