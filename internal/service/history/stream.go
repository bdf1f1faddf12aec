package history

import (
	"context"
	"fmt"
	"maps"
	"math"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

const (
	maxBatchEntryCount = 1000
	heartbeatInterval  = time.Second
)

// stream sends the entries of a set of shards. It holds about one chunk for
// each shard and one batch, so a slow consumer only slows its own reads.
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
	missingShards map[topology.ShardID]struct{}
}

// update is a shard's next chunk, of which the entries before endSequence are selected.
type update struct {
	shard topology.ShardID
	*chunk
	endSequence uint64
	isLast      bool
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
		shard := s.world.Regions.GetPlayerShard(player)
		if s.accounts[shard] == nil {
			s.accounts[shard] = map[uint64]struct{}{}
			if s.positions[shard] == 0 {
				endRequests[shard] = &sunreachv1.ReadShardLedgerRequest{FirstSequence: math.MaxUint64}
			}
		}
		s.accounts[shard][player.Account] = struct{}{}
	}
	for shard, end := range reader.readShards(ctx, endRequests) {
		if end.err != nil {
			return nil, end.err
		}
		s.positions[shard] = end.GetNextSequence()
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
	updates := make(chan update, 1)
	for shard := range s.accounts {
		go s.followShard(ctx, shard, s.positions[shard], updates)
	}
	heartbeat := time.NewTicker(heartbeatInterval)
	defer heartbeat.Stop()
	err := s.sendBatch()
	for remainingCount := len(s.accounts); remainingCount > 0 && err == nil; {
		// Waiting updates go first, so that the chunks of one poll share a batch.
		if len(s.entries) > 0 && len(updates) == 0 {
			err = s.sendBatch()
			continue
		}
		select {
		case next := <-updates:
			if err = s.applyUpdate(next); next.isLast {
				remainingCount--
			}
		case <-heartbeat.C:
			err = s.sendBatch()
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

// followShard reads a shard's chunks from sequence on. It retries a failed read.
func (s *stream) followShard(ctx context.Context, shard topology.ShardID, sequence uint64, updates chan<- update) {
	limit, read := uint64(math.MaxUint64), s.reader.readPages
	for {
		next := update{shard: shard, chunk: read(ctx, shard, sequence)}
		read = s.reader.pollPages
		if next.err == nil {
			if !s.isEndless {
				limit = min(limit, next.GetNextSequence())
			}
			next.endSequence = min(next.GetEndSequence(), limit)
			next.isLast, sequence = next.endSequence == limit, max(sequence, next.endSequence)
			if sequence < next.GetNextSequence() {
				read = s.reader.readPages
			}
		}
		select {
		case updates <- next:
		case <-ctx.Done():
			return
		}
		if next.isLast {
			return
		}
	}
}

func (s *stream) applyUpdate(next update) error {
	if next.err != nil {
		s.missingShards[next.shard] = struct{}{}
		return nil
	}
	delete(s.missingShards, next.shard)
	position := s.positions[next.shard]
	switch {
	case position != 0 && position < next.GetFirstRetained():
		return protocol.NewErrorf(command.CodeCursorExpired, "cursor is at sequence %d of shard %s, which retains entries from %d on",
			position, next.shard, next.GetFirstRetained())
	case position > next.GetNextSequence():
		return protocol.NewErrorf(command.CodeInvalidArgument, "cursor is at sequence %d of shard %s, which has only %d entries",
			position, next.shard, next.GetNextSequence()-1)
	}
	entries, err := next.getEntries()
	if err != nil {
		return fmt.Errorf("decode the ledger of shard %s: %w", next.shard, err)
	}
	accounts, assets := s.accounts[next.shard], s.reader.backend.GetCatalog()
	isCatalogBehind := len(assets.ListAssets()) < int(next.GetAssetCount())
	for index := range entries {
		entry := &entries[index]
		if entry.Sequence < position || entry.Sequence >= next.endSequence {
			continue
		}
		if _, isSelected := accounts[entry.Account]; !isSelected && accounts != nil {
			continue
		}
		if isCatalogBehind && entry.Asset != 0 && assets.GetAsset(catalog.AssetID(entry.Asset)) == nil {
			return protocol.NewErrorf(command.CodeUnavailable, "the node's catalog is older than that of shard %s, and lacks asset id=%d", next.shard, entry.Asset)
		}
		s.entries = append(s.entries, protocol.BuildLedgerEntry(entry, next.shard, s.world.Regions, assets))
		if len(s.entries) == maxBatchEntryCount {
			s.positions[next.shard] = entry.Sequence + 1
			if err := s.sendBatch(); err != nil {
				return err
			}
		}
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
		Entries: s.entries, Cursor: formatCursor(s.positions, s.world), MissingRegions: listRegionNames(s.world.Regions, missingRegions),
		IsLast: new(s.isComplete),
	}
	s.entries = nil
	return s.send(batch)
}
