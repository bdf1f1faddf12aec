package derived

import (
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/panics"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/index/leaderboard"
	"github.com/sulvane/sunreach/internal/index/search"
	"github.com/sulvane/sunreach/internal/service/feed"
)

const (
	summaryInterval = time.Second
	// republicationInterval is the least time between two snapshots of a shard that the index has discarded. Each occupies its replica.
	republicationInterval = 10 * time.Second
	// A rescan occupies the event loop for about 0.2 ms at a time.
	rescanStepPlayerCount = 2000
	rescanStepInterval    = time.Millisecond
)

// publisher follows the local replica of one shard.
type publisher struct {
	mutex    sync.Mutex
	position feed.Position
	// tracker is nil while the node has no replica of the shard.
	tracker *leaderboard.Tracker
	// nextTracker is being filled by a rescan, or is nil.
	nextTracker *leaderboard.Tracker
	// assets is the replica's catalog as of the last entry.
	assets *catalog.Catalog
	// lacksCurrency is set from a catalog update that adds a currency until the next
	// rescan ends. The shard may have received balances in it before it knew its kind.
	lacksCurrency bool
	encoder       listingEncoder
	payload       []byte
	// republishedAt is the timestamp of the last snapshot of a discarded shard.
	republishedAt hlc.Timestamp
}

func updateTracker(tracker *leaderboard.Tracker, shard topology.ShardID, change economy.ScoreChange) {
	tracker.Update(
		leaderboard.Board{Currency: change.Asset, Metric: leaderboard.Metric(change.Kind)},
		leaderboard.Entry{Player: topology.PlayerID{Region: shard.Region(), Account: change.Account}, Score: change.Value},
		change.Previous)
}

// OnLoad implements worker.Observer. It runs off the event loop, so copying the
// whole shard delays no write. The state is committed, so its listings are
// published even if it is never installed.
func (s *Service) OnLoad(shard topology.ShardID, appliedIndex uint64, state *economy.State) (onInstall func()) {
	encoder := listingEncoder{state: state}
	position := feed.Position{Index: appliedIndex, Timestamp: state.GetTimestamp()}
	s.publishSnapshot(shard, position, &encoder)
	tracker := &leaderboard.Tracker{}
	state.ScanScores(0, math.MaxInt32, func(change economy.ScoreChange) { updateTracker(tracker, shard, change) })

	p, assets := s.publishers[shard], state.GetCatalog()
	return func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.position, p.tracker, p.nextTracker, p.encoder = position, tracker, nil, encoder
		p.assets, p.lacksCurrency = assets, false
	}
}

func (s *Service) publishSnapshot(shard topology.ShardID, position feed.Position, encoder *listingEncoder) {
	snapshot := feed.Update{Kind: feed.KindSnapshot, Shard: shard, Position: position, Data: appendCatalogRevision(nil, encoder.state)}
	encoder.state.ScanListings(0, math.MaxInt32, func(listing economy.ListingImage) {
		snapshot.Data = encoder.appendListing(snapshot.Data, &listing)
	})
	for row := range encoder.state.PriceRows() {
		snapshot.Data = search.AppendPriceRow(snapshot.Data, &row)
	}
	if err := s.mirror.Receive(snapshot); err != nil {
		s.logger.Error("cannot publish a loaded shard", "shard", shard, "error", err)
	}
}

// getSummaryRound returns the start of the summaryInterval that contains timestamp.
// A shard's summary of a round is that after its first entry, on every replica.
// So two nodes that have the same round have the same ranking.
func getSummaryRound(timestamp hlc.Timestamp) hlc.Timestamp {
	return timestamp - timestamp%hlc.Timestamp(summaryInterval.Microseconds())
}

func (s *Service) getSummaryOptions(region topology.RegionID) leaderboard.SummaryOptions {
	return leaderboard.SummaryOptions{Floors: *s.floors.Load(), RegionShardCount: s.getLayout()[region].ShardCount}
}

// OnApply implements worker.Observer.
func (s *Service) OnApply(shard topology.ShardID, index uint64, output *economy.Output) {
	p := s.publishers[shard]
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.payload = p.payload[:0]
	if assets := p.encoder.state.GetCatalog(); assets != p.assets {
		if assets.CountCurrencies() > p.assets.CountCurrencies() {
			p.lacksCurrency, p.nextTracker = true, nil
		}
		p.assets, p.payload = assets, appendCatalogRevision(p.payload, p.encoder.state)
	}
	for _, change := range output.ScoreChanges {
		if updateTracker(p.tracker, shard, change); p.nextTracker != nil {
			updateTracker(p.nextTracker, shard, change)
		}
	}
	p.payload = p.encoder.appendChanges(p.payload, output.ListingChanges)
	for rowIndex := range output.PriceChanges {
		p.payload = search.AppendPriceRow(p.payload, &output.PriceChanges[rowIndex])
	}
	if round := getSummaryRound(output.Timestamp); round > getSummaryRound(p.position.Timestamp) && !p.lacksCurrency {
		if summary, isComplete := p.tracker.EncodeSummary(s.getSummaryOptions(shard.Region())); isComplete {
			// The shard exists, so it cannot fail.
			_ = s.mirror.Receive(feed.Update{Kind: feed.KindSummary, Shard: shard, Position: feed.Position{Index: index, Timestamp: round}, Data: summary})
		}
	}
	previousIndex := p.position.Index
	p.position = feed.Position{Index: index, Timestamp: output.Timestamp}
	// After a gap the local source counts as stalled, so the Mirror takes the
	// missing part from another replica. Publishing then succeeds again.
	if err := s.mirror.Publish(shard, previousIndex, p.position, p.payload); errors.Is(err, feed.ErrRewound) {
		// The Mirror got the lost entries from a peer, so no other source may have the shard's contents.
		s.publishSnapshot(shard, p.position, &p.encoder)
	} else if err != nil && s.mirror.IsDiscarded(shard) && output.Timestamp.Sub(p.republishedAt) >= republicationInterval {
		// Every replica publishes the same changes, so the other sources may have discarded the shard too.
		p.republishedAt = output.Timestamp
		s.publishSnapshot(shard, p.position, &p.encoder)
	}
}

// OnReset implements worker.Observer. The index keeps the shard's listings,
// which are committed whichever replica continues the feed.
func (s *Service) OnReset(shard topology.ShardID) {
	p := s.publishers[shard]
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.tracker, p.nextTracker, p.encoder = nil, nil, listingEncoder{}
}

// startRescans starts in group the rescans that are due.
func (s *Service) startRescans(ctx context.Context, group *panics.WaitGroup) {
	for shard, p := range s.publishers {
		if next := p.beginRescanIfDue(); next != nil {
			group.Go(func() { s.rescanScores(ctx, shard, next) })
		}
	}
}

// beginRescanIfDue returns the new nextTracker, or nil.
func (p *publisher) beginRescanIfDue() *leaderboard.Tracker {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.tracker == nil || p.nextTracker != nil || !p.lacksCurrency && !p.tracker.NeedsRescan() {
		return nil
	}
	p.nextTracker = &leaderboard.Tracker{}
	return p.nextTracker
}

// rescanScores fills next in short steps, between which OnApply keeps it up to
// date, and then makes it the shard's tracker.
func (s *Service) rescanScores(ctx context.Context, shard topology.ShardID, next *leaderboard.Tracker) {
	p := s.publishers[shard]
	for cursor, isRunning := 0, true; isRunning; time.Sleep(rescanStepInterval) {
		err := s.backend.InspectShard(ctx, shard, func(state *economy.State, _ uint64) {
			p.mutex.Lock()
			defer p.mutex.Unlock()
			if isRunning = p.nextTracker == next; !isRunning {
				return
			}
			cursor = state.ScanScores(cursor, rescanStepPlayerCount, func(change economy.ScoreChange) { updateTracker(next, shard, change) })
			if cursor == 0 {
				p.tracker, p.nextTracker, p.lacksCurrency, isRunning = next, nil, false, false
			}
		})
		if err != nil {
			// The node has stopped, or OnReset has discarded next.
			return
		}
	}
}
