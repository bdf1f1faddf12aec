package history

import (
	"cmp"
	"context"
	"maps"
	"math"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

const (
	heartbeatInterval = time.Second
	// collectionDelay lets the shards that are polled at one instant share a batch.
	collectionDelay = 10 * time.Millisecond
	// After a batch, a stream waits batchDelayPerEntry for each of its entries, and at most maxBatchDelay, before it collects the
	// next. A batch costs as much as 30 entries, so a busy stream sends fewer of them, and a quiet one delays nothing.
	batchDelayPerEntry = 10 * time.Millisecond
	maxBatchDelay      = 200 * time.Millisecond
	// The opening of a stream with minLargeStreamPlayerCount players computes for about a millisecond.
	minLargeStreamPlayerCount = 1024
)

// stream sends the entries of a set of shards. It holds about one chunk for
// each shard and one batch, so a slow consumer only slows its own reads.
//
// An export reads each shard by itself. An event stream subscribes to the shard's dispatchers.
type stream struct {
	reader *shardReader
	world  *topology.World
	// accounts has an element for each shard: its selected accounts, or nil for all.
	accounts map[topology.ShardID]map[uint64]struct{}
	// isEndless is false if a shard is done once it has sent what its first read saw.
	isEndless bool
	// isComplete is set before the last batch is sent.
	isComplete bool

	// send gets the entries as encoded rows, which are valid only during the call; see protocol.DecodeRows.
	send func(*sunreachv1.LedgerBatch) error
	// cursor follows the entries that were sent or are in entries.
	cursor
	afterVersionCount uint32
	entries           encodedEntries
	// encoder is that of the last entry.
	encoder       protocol.LedgerEncoder
	openingTotals []*sunreachv1.OpeningTotals
	missingShards map[topology.ShardID]struct{}

	// Each shard has either a goroutine that sends to updates, or a subscription that uses signals.
	updates       chan update
	subscriptions map[topology.ShardID]*subscription
	signals       streamSignals
	// nextCollectionAt is when entries that are not urgent are next collected, at the earliest.
	nextCollectionAt time.Time
	// needsAllRegions ends an export when a region is added. The client resumes from its cursor, and the new shards from their start.
	// An export without isEndless needs only the regions of its opening, which the first answer of any shard confirms.
	needsAllRegions bool
}

// update is a shard's next chunk in an export, of which the entries before endSequence are selected.
type update struct {
	shard topology.ShardID
	*chunk
	endSequence uint64
	// isLast says that the shard's goroutine has ended.
	isLast bool
	// apply, if set, replaces the fields above. It runs on the stream's goroutine, and its error ends the stream.
	apply func() error
	// isBackfill lets the update's entries wait for a later batch, because the cursor is large while there are player starts.
	isBackfill bool
}

func newStream(reader *shardReader, cursorText string) (*stream, error) {
	if reader.backend.GetCatalog() == nil {
		return nil, protocol.NewErrorf(command.CodeUnavailable, "the node has not loaded the catalog yet")
	}
	world := reader.backend.GetWorld()
	progress, err := parseCursor("cursor", cursorText, world)
	return &stream{
		reader: reader, world: world, cursor: progress,
		accounts: map[topology.ShardID]map[uint64]struct{}{}, missingShards: map[topology.ShardID]struct{}{},
		updates: make(chan update, 1), subscriptions: map[topology.ShardID]*subscription{},
		signals: streamSignals{pending: make(chan struct{}, 1), urgent: make(chan struct{}, 1)},
	}, err
}

// newEventStream starts each player after its element of after_versions, or else at the cursor, or else now.
func newEventStream(ctx context.Context, reader *shardReader, index Index, request *sunreachv1.StreamEventsRequest) (*stream, error) {
	if count := len(request.GetPlayers()); count == 0 || count > MaxPlayerCount {
		return nil, protocol.NewErrorf(command.CodeInvalidArgument, "players has %d elements; expected 1 to %d", count, MaxPlayerCount)
	}
	s, err := selectEventPlayers(ctx, reader, request)
	if err != nil {
		return nil, err
	}
	return s, s.startShards(ctx, index)
}

// selectEventPlayers returns the stream of request, whose shards may lack a position.
func selectEventPlayers(ctx context.Context, reader *shardReader, request *sunreachv1.StreamEventsRequest) (*stream, error) {
	if len(request.GetPlayers())+len(request.GetCursor())/usualStartSizeBytes >= minLargeStreamPlayerCount {
		if err := reader.largeOpenings.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer reader.largeOpenings.Release(1)
	}
	s, err := newStream(reader, request.GetCursor())
	if err != nil {
		return nil, err
	}
	s.isEndless = true
	for playerIndex, name := range request.GetPlayers() {
		player, err := s.world.Regions.ParsePlayer(name)
		if err != nil {
			return nil, protocol.NewErrorf(command.CodeInvalidArgument, "players[%d]=%.300s", playerIndex, err).WithCause(err)
		}
		shard := s.world.GetShardMap().GetPlayerShard(player)
		if s.accounts[shard] == nil {
			s.accounts[shard] = map[uint64]struct{}{}
		}
		s.accounts[shard][player.Account] = struct{}{}
	}
	for shard := range s.accounts {
		if position := s.positions[shard]; position != 0 && hasUnsentTotals(position) {
			s.positions[shard] = topology.GetObjectSequence(position) // The cursor is an export's.
		}
	}
	if err := s.selectPlayerStarts(request.GetAfterVersions()); err != nil {
		return nil, err
	}
	s.sortedStarts = map[topology.ShardID][]accountStart{}
	for shard := range s.playerStarts {
		s.getSortedStarts(shard)
	}
	return s, nil
}

// isSelected reports whether an event stream has the account.
func (s *stream) isSelected(shard topology.ShardID, account uint64) bool {
	_, isSelected := s.accounts[shard][account]
	return isSelected
}

// newExportStream starts each shard that the request's cursor lacks at its first retained entry.
func newExportStream(reader *shardReader, request *sunreachv1.ExportLedgerRequest) (*stream, error) {
	s, err := newStream(reader, request.GetCursor())
	if err != nil {
		return nil, err
	}
	s.isEndless, s.needsAllRegions = request.GetFollow(), len(request.GetRegions()) == 0
	var regions topology.RegionSet
	for index, name := range request.GetRegions() {
		region, found := s.world.Regions.FindRegion(name)
		if !found {
			return nil, protocol.NewErrorf(command.CodeInvalidArgument, "regions[%d]=%.64q is not a region", index, name).WithCause(topology.ErrUnknownRegion)
		}
		regions = regions.With(region)
	}
	clear(s.playerStarts) // The cursor may be an event stream's.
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
		go s.startIsolatedShard(ctx, shard, shardStart{s.positions[shard], s.markEnds[shard]}, maps.Clone(s.playerStarts[shard]))
	}
	heartbeat, collection := time.NewTicker(heartbeatInterval), time.NewTimer(math.MaxInt64)
	defer heartbeat.Stop()
	defer collection.Stop()
	pending, isBackfilling, err := s.signals.pending, false, s.sendBatch()
	for remainingCount := len(s.accounts); remainingCount > 0 && err == nil; {
		// Waiting updates go first, so that the chunks of one poll share a batch.
		if s.entries.count > 0 && len(s.updates) == 0 && !isBackfilling {
			err = s.sendBatch()
			continue
		}
		isBackfilling = false
		select {
		case next := <-s.updates:
			if isBackfilling, err = next.isBackfill, s.applyUpdate(next); next.isLast {
				remainingCount--
			}
		case <-pending:
			pending = nil
			collection.Reset(max(collectionDelay, time.Until(s.nextCollectionAt)))
		case <-collection.C:
			pending, err = s.signals.pending, s.collectEntries()
		case <-s.signals.urgent:
			err = s.collectEntries()
		case <-heartbeat.C:
			if err = s.collectEntries(); err == nil {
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

// sendUpdate reports whether the stream has accepted next and expects another update of its shard.
func (s *stream) sendUpdate(ctx context.Context, next update) bool {
	select {
	case s.updates <- next:
		return !next.isLast && ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}

// reportMissing is setMissing for a shard's goroutine.
func (s *stream) reportMissing(ctx context.Context, shard topology.ShardID, isMissing bool) {
	s.sendUpdate(ctx, update{apply: func() error {
		s.setMissing(shard, isMissing)
		return nil
	}})
}

// startShard turns start into a sequence number, sends the entries that playerStarts select before it, and follows the shard from there.
func (s *stream) startShard(ctx context.Context, shard topology.ShardID, start shardStart, playerStarts map[uint64]playerStart) {
	// An export's position of zero is the oldest retained entry.
	for start.needsAnswer() && (start.position != 0 || s.accounts[shard] != nil) && ctx.Err() == nil {
		resolved, err := s.reader.resolveStart(ctx, shard, start)
		if s.reportMissing(ctx, shard, err != nil); err == nil {
			start = resolved
			s.sendUpdate(ctx, update{apply: func() error {
				s.positions[shard], s.markEnds[shard] = resolved.position, resolved.markEnd
				return nil
			}})
		}
	}
	if err := s.backfillPlayers(ctx, shard, playerStarts, start.position); err != nil {
		s.sendUpdate(ctx, update{apply: func() error { return err }})
	} else if s.accounts[shard] == nil {
		s.exportShard(ctx, shard, start.position)
	} else {
		s.sendUpdate(ctx, update{apply: func() error {
			s.subscribeShard(shard, false)
			return nil
		}})
	}
}

// exportShard reads a shard's chunks from position on. It retries a failed read.
func (s *stream) exportShard(ctx context.Context, shard topology.ShardID, position uint64) {
	if hasUnsentTotals(position) {
		position = 0 // Only such a read returns the totals.
	}
	for limit, read := uint64(math.MaxUint64), s.reader.readPages; ctx.Err() == nil; {
		next := update{shard: shard, chunk: read(ctx, shard, position)}
		if next.err == nil {
			if !s.isEndless {
				limit = min(limit, next.GetNextSequence())
			}
			next.endSequence = min(next.GetEndSequence(), limit)
			next.isLast = next.endSequence == limit
		}
		if !s.sendUpdate(ctx, next) {
			return
		}
		if position, read = max(position, next.GetEndSequence()), s.reader.pollPages; position < next.GetNextSequence() {
			read = s.reader.readPages
		}
	}
}

func (s *stream) subscribeShard(shard topology.ShardID, hasCaughtUp bool) {
	s.subscriptions[shard] = &subscription{accounts: s.accounts[shard], signals: s.signals, collection: collection{nextSequence: s.positions[shard]}}
	s.reader.subscribe(shard, s.subscriptions[shard], hasCaughtUp)
}

// collectEntries takes what the dispatchers have found since its last call.
func (s *stream) collectEntries() error {
	for shard, subscribed := range s.subscriptions {
		collected, isMissing := subscribed.collect()
		if err := cmp.Or(s.addSelection(shard, collected.entries.GetData(), collected.bounds), collected.err); err != nil {
			return err
		}
		s.positions[shard] = collected.nextSequence
		if s.setMissing(shard, isMissing); collected.hasCaughtUp {
			// All later entries follow the shard's first answer and every player's start.
			delete(s.markEnds, shard)
			delete(s.playerStarts, shard)
			delete(s.sortedStarts, shard)
		}
		if collected.isDetached {
			s.subscribeShard(shard, collected.hasCaughtUp)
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
	if next.apply != nil {
		return next.apply()
	}
	if s.setMissing(next.shard, next.err != nil); next.err != nil {
		return nil
	}
	if s.needsAllRegions && len(s.reader.backend.GetWorld().Regions) > len(s.world.Regions) {
		return protocol.NewErrorf(command.CodeUnavailable, "a region has been added; resume the export from its last cursor")
	}
	s.needsAllRegions = s.needsAllRegions && s.isEndless
	position := s.positions[next.shard]
	if hasUnsentTotals(position) {
		if err := s.startShardExport(next.shard, next.chunk); err != nil {
			return err
		}
		position = s.positions[next.shard]
	}
	var addErr error
	bounds := getShardBounds(next.ShardLedger)
	err := next.visitEntries(next.shard, position, func(entry *ledger.Entry) {
		if addErr == nil && entry.Sequence < next.endSequence {
			addErr = s.addChunkEntry(next.shard, entry, bounds)
		}
	})
	if err := cmp.Or(addErr, err); err != nil {
		return err
	}
	s.positions[next.shard] = max(position, next.endSequence)
	return nil
}

func (s *stream) sendBatch() error {
	var missingRegions topology.RegionSet
	for shard := range s.missingShards {
		missingRegions = missingRegions.With(shard.Region())
	}
	batch := &sunreachv1.LedgerBatch{
		Cursor: formatCursor(s.cursor, s.world), MissingRegions: listRegionNames(s.world.Regions, missingRegions),
		IsLast: new(s.isComplete), OpeningTotals: s.openingTotals, AfterVersionCount: s.afterVersionCount,
	}
	if s.entries.count > 0 {
		s.nextCollectionAt = time.Now().Add(min(maxBatchDelay, time.Duration(s.entries.count)*batchDelayPerEntry))
		batch.ProtoReflect().SetUnknown(*s.entries.buffer)
		defer s.entries.release()
	}
	s.openingTotals = nil
	return s.send(batch)
}
