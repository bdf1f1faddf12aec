package history

import (
	"cmp"
	"context"
	"maps"
	"math"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

const (
	maxBatchEntryCount = 1000
	heartbeatInterval  = time.Second
	// collectionDelay lets the shards that are polled at one instant share a batch.
	collectionDelay = 10 * time.Millisecond
)

// stream sends the entries of a set of shards. It holds about one chunk for
// each shard and one batch, so a slow consumer only slows its own reads.
//
// A stream reads a shard by itself. An event stream does so only until it has
// caught up, and then subscribes to the shard's dispatcher.
type stream struct {
	reader *shardReader
	world  *topology.World
	// accounts has an element for each shard: its selected accounts, or nil for all.
	accounts map[topology.ShardID]map[uint64]struct{}
	// isEndless is false if a shard is done once it has sent what its first read saw.
	isEndless bool
	// isComplete is set before the last batch is sent.
	isComplete bool

	send func(*sunreachv1.LedgerBatch) error
	// positions follows the entries that were sent or are in entries.
	positions     cursor
	entries       []*sunreachv1.LedgerEntry
	openingTotals []*sunreachv1.OpeningTotals
	missingShards map[topology.ShardID]struct{}

	// Each shard has either a goroutine that sends to updates, or a subscription that signals wake.
	updates       chan update
	subscriptions map[topology.ShardID]*subscription
	wake          chan struct{}
}

// update is a shard's next chunk, of which the entries before endSequence are selected.
type update struct {
	shard topology.ShardID
	*chunk
	// startSequence replaces a position that has startTimeFlag.
	startSequence, endSequence uint64
	// isLast says that the shard's goroutine has ended.
	isLast bool
}

func newStream(reader *shardReader, cursorText string) (*stream, error) {
	if reader.backend.GetCatalog() == nil {
		return nil, protocol.NewErrorf(command.CodeUnavailable, "the node has not loaded the catalog yet")
	}
	world := reader.backend.GetWorld()
	positions, err := parseCursor("cursor", cursorText, world)
	return &stream{
		reader: reader, world: world, positions: positions,
		accounts: map[topology.ShardID]map[uint64]struct{}{}, missingShards: map[topology.ShardID]struct{}{},
		updates: make(chan update, 1), subscriptions: map[topology.ShardID]*subscription{}, wake: make(chan struct{}, 1),
	}, err
}

// newEventStream starts each shard that the request's cursor lacks at its current end.
func newEventStream(ctx context.Context, reader *shardReader, request *sunreachv1.StreamEventsRequest) (*stream, error) {
	if count := len(request.GetPlayers()); count == 0 || count > MaxPlayerCount {
		return nil, protocol.NewErrorf(command.CodeInvalidArgument, "players has %d elements; expected 1 to %d", count, MaxPlayerCount)
	}
	s, err := newStream(reader, request.GetCursor())
	if err != nil {
		return nil, err
	}
	s.isEndless = true
	endRequests := map[topology.ShardID]*sunreachv1.ReadShardLedgerRequest{}
	for index, name := range request.GetPlayers() {
		player, err := s.world.Regions.ParsePlayer(name)
		if err != nil {
			return nil, protocol.NewErrorf(command.CodeInvalidArgument, "players[%d]=%.300s", index, err)
		}
		shard := s.world.GetShardMap().GetPlayerShard(player)
		if s.accounts[shard] == nil {
			s.accounts[shard] = map[uint64]struct{}{}
			if s.positions[shard] == 0 {
				endRequests[shard] = &sunreachv1.ReadShardLedgerRequest{FirstSequence: math.MaxUint64}
			}
		}
		s.accounts[shard][player.Account] = struct{}{}
	}
	isTimeConfirmed, openedAt := reader.backend.IsCellTimeConfirmed(), reader.backend.GetCellTime()
	ends := reader.readShards(ctx, endRequests)
	startPosition := getStartPosition(openedAt, ends)
	for shard, end := range ends {
		switch {
		case end.err == nil:
			s.positions[shard] = end.GetNextSequence()
		case s.world.GetClusterVersion() < format.Version2:
			return nil, end.err // A node of version 1 could not resume from the cursor.
		case !isTimeConfirmed:
			return nil, protocol.NewErrorf(command.CodeUnavailable, "shard %s does not answer, and the node has not confirmed its cell's time yet", shard)
		default:
			s.positions[shard] = startPosition
		}
	}
	return s, nil
}

// newExportStream starts each shard that the request's cursor lacks at its first retained entry.
func newExportStream(reader *shardReader, request *sunreachv1.ExportLedgerRequest) (*stream, error) {
	s, err := newStream(reader, request.GetCursor())
	if err != nil {
		return nil, err
	}
	s.isEndless = request.GetFollow()
	var regions topology.RegionSet
	for index, name := range request.GetRegions() {
		region, found := s.world.Regions.FindRegion(name)
		if !found {
			return nil, protocol.NewErrorf(command.CodeInvalidArgument, "regions[%d]=%.64q is not a region", index, name)
		}
		regions = regions.With(region)
	}
	for _, shard := range s.world.Regions.ListShards() {
		if regions == 0 || regions.Contains(shard.Region()) {
			s.accounts[shard] = nil
		}
	}
	return s, nil
}

// run sends batches until every shard is done, ctx ends or send fails.
func (s *stream) run(ctx context.Context, send func(*sunreachv1.LedgerBatch) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.send = send
	maps.DeleteFunc(s.positions, func(shard topology.ShardID, _ uint64) bool {
		_, isSelected := s.accounts[shard]
		return !isSelected
	})
	defer func() {
		for _, subscribed := range s.subscriptions {
			subscribed.close()
		}
	}()
	for shard := range s.accounts {
		if s.positions[shard]&startTimeFlag != 0 {
			s.missingShards[shard] = struct{}{}
		}
		if s.positions[shard] != 0 && hasUnsentTotals(s.positions[shard]) && s.accounts[shard] != nil {
			s.positions[shard] = topology.GetObjectSequence(s.positions[shard]) // The cursor is an export's.
		}
		go s.followShard(ctx, shard, s.positions[shard])
	}
	heartbeat, collection := time.NewTicker(heartbeatInterval), time.NewTimer(math.MaxInt64)
	defer heartbeat.Stop()
	defer collection.Stop()
	wake, err := s.wake, s.sendBatch()
	for remainingCount := len(s.accounts); remainingCount > 0 && err == nil; {
		// Waiting updates go first, so that the chunks of one poll share a batch.
		if len(s.entries) > 0 && len(s.updates) == 0 {
			err = s.sendBatch()
			continue
		}
		select {
		case next := <-s.updates:
			if err = s.applyUpdate(next); next.isLast && !s.isEndless {
				remainingCount--
			} else if next.isLast && err == nil {
				s.subscribeShard(ctx, next.shard)
			}
		case <-wake:
			wake = nil
			collection.Reset(collectionDelay)
		case <-collection.C:
			wake, err = s.wake, s.collectEntries(ctx)
		case <-heartbeat.C:
			if err = s.collectEntries(ctx); err == nil {
				err = s.sendBatch()
			}
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	if err != nil {
		return err
	}
	s.isComplete = true
	return s.sendBatch()
}

// followShard reads a shard's chunks from position on. It retries a failed read.
func (s *stream) followShard(ctx context.Context, shard topology.ShardID, position uint64) {
	sendUpdate := func(next update) bool {
		select {
		case s.updates <- next:
			return !next.isLast && ctx.Err() == nil
		case <-ctx.Done():
			return false
		}
	}
	for position&startTimeFlag != 0 {
		if sequence, err := s.reader.findSequence(ctx, shard, hlc.Timestamp(position&^startTimeFlag)); err == nil {
			position = sequence
		} else if ctx.Err() != nil {
			return
		}
	}
	if hasUnsentTotals(position) {
		position = 0 // Only such a read returns the totals.
	}
	limit, isEventStream := uint64(math.MaxUint64), s.accounts[shard] != nil
	s.reader.followPages(ctx, shard, position, s.reader.readPages, func(result *chunk) bool {
		next := update{shard: shard, chunk: result, startSequence: position}
		if next.err == nil {
			if !s.isEndless {
				limit = min(limit, next.GetNextSequence())
			}
			next.endSequence = min(next.GetEndSequence(), limit)
			next.isLast = next.endSequence == limit || isEventStream && next.endSequence == next.GetNextSequence()
		}
		return sendUpdate(next)
	})
}

func (s *stream) subscribeShard(ctx context.Context, shard topology.ShardID) {
	if subscribed := s.reader.subscribe(shard, s.accounts[shard], s.positions[shard], s.wake); subscribed != nil {
		s.subscriptions[shard] = subscribed
	} else {
		go s.followShard(ctx, shard, s.positions[shard])
	}
}

// collectEntries takes what the dispatchers have found since its last call.
func (s *stream) collectEntries(ctx context.Context) error {
	for shard, subscribed := range s.subscriptions {
		collected := subscribed.collect()
		for _, entry := range collected.entries {
			if err := s.addEntry(shard, entry); err != nil {
				return err
			}
		}
		s.positions[shard] = collected.nextSequence
		s.setMissing(shard, collected.isMissing)
		if collected.isDetached {
			delete(s.subscriptions, shard)
			go s.followShard(ctx, shard, collected.nextSequence)
		}
	}
	return nil
}

func (s *stream) setMissing(shard topology.ShardID, isMissing bool) {
	if isMissing {
		s.missingShards[shard] = struct{}{}
	} else {
		delete(s.missingShards, shard)
	}
}

func (s *stream) applyUpdate(next update) error {
	if s.setMissing(next.shard, next.err != nil); next.err != nil {
		return nil
	}
	position := s.positions[next.shard]
	if position&startTimeFlag != 0 {
		position = next.startSequence
	}
	accounts := s.accounts[next.shard]
	if accounts == nil && hasUnsentTotals(position) {
		if err := s.startShardExport(next.shard, next.chunk); err != nil {
			return err
		}
		position = s.positions[next.shard]
	}
	var addErr error
	err := next.visitEntries(next.shard, position, func(entry *ledger.Entry) {
		if _, isSelected := accounts[entry.Account]; !isSelected && accounts != nil || entry.Sequence >= next.endSequence || addErr != nil {
			return
		}
		if built := s.reader.buildEntry(entry, next.shard, next.GetAssetCount()); built != nil {
			addErr = s.addEntry(next.shard, built)
		} else {
			addErr = newOlderCatalogError(next.shard, entry.Asset)
		}
	})
	if err := cmp.Or(addErr, err); err != nil {
		return err
	}
	s.positions[next.shard] = max(position, next.endSequence)
	return nil
}

// addEntry adds the shard's next selected entry to the batch, and sends a full one.
func (s *stream) addEntry(shard topology.ShardID, entry *sunreachv1.LedgerEntry) error {
	if s.entries = append(s.entries, entry); len(s.entries) < maxBatchEntryCount {
		return nil
	}
	s.positions[shard] = topology.GetObjectSequence(entry.GetId()) + 1
	return s.sendBatch()
}

func (s *stream) sendBatch() error {
	var missingRegions topology.RegionSet
	for shard := range s.missingShards {
		missingRegions = missingRegions.With(shard.Region())
	}
	batch := &sunreachv1.LedgerBatch{
		Entries: s.entries, Cursor: formatCursor(s.positions, s.world), MissingRegions: listRegionNames(s.world.Regions, missingRegions),
		IsLast: new(s.isComplete), OpeningTotals: s.openingTotals,
	}
	s.entries, s.openingTotals = nil, nil
	return s.send(batch)
}
